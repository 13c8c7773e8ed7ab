openapi: 3.1.0
info:
  title: Changewatch
  version: v1
servers:
  - url: http://127.0.0.1:7400
security:
  - token: []
components:
  schemas:
    changewatch.v1.AcceptLossRequest:
      type: object
      properties:
        shards:
          type: array
          items:
            type: integer
          title: shards
      title: AcceptLossRequest
      additionalProperties: false
      description: Each shard goes on 10 seconds later, from the best copy that is left or else empty. A shard that is not lost is refused.
    changewatch.v1.Account:
      type: object
      properties:
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
        round:
          type: integer
          title: round
        vantage_point:
          type: string
          title: vantage_point
        shard:
          type: integer
          title: shard
          description: Whose numbering the sets use.
        sets:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.PathSet'
          title: sets
        partial:
          type: boolean
          title: partial
          description: The sets hold only the paths that moved to their state. Otherwise they replace the account.
      title: Account
      additionalProperties: false
      description: Account is the paths of one vantage point in one round of an event.
    changewatch.v1.Ack:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        warnings:
          type: array
          items:
            type: string
          title: warnings
          description: What the change did that its caller may not expect, as sentences for a person.
      title: Ack
      additionalProperties: false
      description: Ack says that a change is committed.
    changewatch.v1.AddServerRequest:
      type: object
      properties:
        address:
          type: string
          title: address
          description: Where the other servers reach it, as host:port.
      title: AddServerRequest
      additionalProperties: false
    changewatch.v1.Aftermath:
      type: object
      properties:
        at:
          title: at
          description: When they were found to be so many.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        paths:
          type: integer
          title: paths
        examples:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.PathKey'
          title: examples
          description: The first 20. ListUnreturned gives them all, but for those that are known only by their number.
        presumed:
          type:
            - integer
            - "null"
          title: presumed
          description: How many more it may have moved, which have had no trace since. They are taken to be back because other paths are.
        doubt:
          type:
            - string
            - "null"
          title: doubt
          description: Why probes cannot tell of some paths, such as "a shard has lost its data".
      title: Aftermath
      additionalProperties: false
      description: Aftermath is the paths that are not known to be back since a window ended. They are counted again until all are.
    changewatch.v1.Alert:
      type: object
      properties:
        id:
          type:
            - integer
            - string
          title: id
          format: int64
          description: |-
            The event that raised it. It stays the same if that event is merged into another.
             An alert about vantage points that are not heard, or about foreign routes, has an id that no event has, and its description's event has the id 0.
        rules:
          type: array
          items:
            type: string
          title: rules
          description: The rules that have matched.
        opened_at:
          title: opened_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        closed_at:
          title: closed_at
          description: Unset while it fires.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        occurrences:
          type: integer
          title: occurrences
          description: How many times the event has happened.
        summary:
          type: string
          title: summary
          description: One line, and a few more.
        details:
          type: string
          title: details
        description:
          title: description
          description: What the lines were made from, as it was then. It has no graphs and no progress.
          $ref: '#/components/schemas/changewatch.v1.Description'
        foreign_routes:
          oneOf:
            - $ref: '#/components/schemas/changewatch.v1.ForeignRoutes'
            - type: "null"
          title: foreign_routes
          description: Set if it is about routes that BGP shows in customers' prefixes. No probe has then had a say.
      title: Alert
      additionalProperties: false
      description: Alert is one event, with all its flaps, that an alert rule has matched.
    changewatch.v1.Audit:
      type: object
      properties:
        missing_at_most:
          type: integer
          title: missing_at_most
          description: The most paths that it may have moved and does not report, with 95% confidence. It includes unsampled and unrouted.
        candidates:
          type: integer
          title: candidates
        sampled:
          type: integer
          title: sampled
          description: How many candidates were looked at, and how many of those had moved.
        moved:
          type: integer
          title: moved
        unsampled:
          type: integer
          title: unsampled
          description: Candidates that the sample says nothing of, such as those of a vantage point that is offline.
        unrouted:
          type: integer
          title: unrouted
          description: Paths that had no route when the event began, so that nothing can show whether they moved.
      title: Audit
      additionalProperties: false
      description: |-
        Audit is what a random sample has shown of an event's candidates. Those are the paths that it does not report, and that
         crossed a hop which its paths have left, or lead from any vantage point to an origin that it has moved. It vouches for no other path.
    changewatch.v1.Backlog:
      type: object
      properties:
        receiver:
          type: string
          title: receiver
        notices:
          type: integer
          title: notices
        oldest:
          title: oldest
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Backlog
      additionalProperties: false
      description: Backlog is the notices that a webhook, or the alerts that an Alertmanager, has not accepted yet.
    changewatch.v1.BackupChunk:
      type: object
      properties:
        data:
          type: string
          title: data
          format: byte
      title: BackupChunk
      additionalProperties: false
      description: The chunks' data, one after another, is the backup file.
    changewatch.v1.BackupRequest:
      type: object
      title: BackupRequest
      additionalProperties: false
    changewatch.v1.Cause:
      type: object
      properties:
        kind:
          title: kind
          $ref: '#/components/schemas/changewatch.v1.CauseKind'
        ends:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Suspect'
          title: ends
          description: The router, or the link's ends in the order in which probes cross them. An end that never answers is left out.
        asns:
          type: array
          items:
            type: integer
          title: asns
          description: The origin, or the two sides of the border.
        sure:
          type: boolean
          title: sure
          description: |-
            The evidence leaves no other place likely. Otherwise this is only the best guess, and the suspects are the others.
             Of a reroute it says where the paths left, and not why: a link that fails looks like one whose rival has become better.
        hop_before:
          type: string
          title: hop_before
          description: |-
            The answering hops just before and after the ends, on the old route of the first change that was seen, if that crosses them.
             With no ends, they are those between which that route was left.
        hop_after:
          type: string
          title: hop_after
        last_heard:
          type:
            - string
            - "null"
          title: last_heard
          description: |-
            Set if the paths only fell silent: the last hop that still answered on the first of them, and the next one or two, which had.
             The fault is before the first of those, or on its way back.
        unheard:
          type: array
          items:
            type: string
          title: unheard
        movement:
          oneOf:
            - $ref: '#/components/schemas/changewatch.v1.Movement'
            - type: "null"
          title: movement
          description: Unset in an alert that release 0.4.0 stored, and for a degradation.
        hidden:
          type:
            - boolean
            - "null"
          title: hidden
          description: Traces do not show the place, as in a tunnel. Its ends are inferred from the IGP's topology. With none, it cannot be told.
      title: Cause
      additionalProperties: false
      description: Cause is the one happening that best explains an event's changes.
    changewatch.v1.CauseKind:
      type: string
      title: CauseKind
      enum:
        - CAUSE_KIND_UNSPECIFIED
        - CAUSE_KIND_LINK
        - CAUSE_KIND_ROUTER
        - CAUSE_KIND_BORDER
        - CAUSE_KIND_ORIGIN
        - CAUSE_KIND_BALANCER
    changewatch.v1.Change:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        route:
          title: route
          $ref: '#/components/schemas/changewatch.v1.Route'
        previous:
          title: previous
          description: Unset for a path's first route.
          $ref: '#/components/schemas/changewatch.v1.Route'
        zones:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Zone'
          title: zones
        fate:
          title: fate
          $ref: '#/components/schemas/changewatch.v1.Fate'
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
        imported:
          type: boolean
          title: imported
        own_flow:
          type: boolean
          title: own_flow
        labels:
          type: object
          title: labels
          additionalProperties:
            type: string
            title: value
          description: 'If asked for: its destination''s labels and origin today.'
        asn:
          type: integer
          title: asn
      title: Change
      additionalProperties: false
      description: Change is one row of a path's history.
    changewatch.v1.Change.LabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: LabelsEntry
      additionalProperties: false
    changewatch.v1.ChangeKey:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        at:
          title: at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: ChangeKey
      additionalProperties: false
      description: ChangeKey names one row of the history.
    changewatch.v1.Checks:
      type: object
      properties:
        sampled:
          type:
            - integer
            - string
          title: sampled
          format: int64
          description: How many paths were read. If that is fewer than Watched.paths, the counts are estimates, and the oldest check is the sample's.
        during:
          type:
            - integer
            - string
          title: during
          format: int64
          description: Those whose last answered probe was in the span, before it, and after it. Only a path's last is kept.
        before:
          type:
            - integer
            - string
          title: before
          format: int64
        after:
          type:
            - integer
            - string
          title: after
          format: int64
        never:
          type:
            - integer
            - string
          title: never
          format: int64
          description: Those that were imported, and have not been probed since. They are in none of those three.
        oldest:
          title: oldest
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        silent:
          type:
            - integer
            - string
          title: silent
          format: int64
          description: Those whose destinations do not answer, so that an outage beyond their last router cannot be seen.
        stopped:
          type:
            - integer
            - string
          title: stopped
          format: int64
          description: Those that are refused, loop or go dark now, whether or not an event has them.
        balanced:
          type:
            - integer
            - string
          title: balanced
          format: int64
          description: Those that cross a balancer, as other routes show. A path's probes take one branch, so a fault on another does not show in it.
        hidden:
          type:
            - integer
            - string
          title: hidden
          format: int64
          description: 'Those that cross routers which no probe shows: ones that do not answer or, by the inventory''s links, ones inside a tunnel.'
      title: Checks
      additionalProperties: false
      description: Checks says which paths were probed themselves, and which cannot show an outage. Paths that have no route now are in no count.
    changewatch.v1.Choice:
      type: object
      properties:
        ttl:
          type: integer
          title: ttl
        others:
          type: array
          items:
            type: string
          title: others
          description: '"*" is a router that never answers.'
        other_refs:
          type: array
          items:
            type: integer
          title: other_refs
          description: Stands in for others in a compact page.
      title: Choice
      additionalProperties: false
      description: 'Choice says that a path crosses one of several hops at a TTL: Route.hops has the likeliest, and these are the others.'
    changewatch.v1.CountPathsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        paths:
          type: integer
          title: paths
        states:
          type: object
          title: states
          additionalProperties:
            type: integer
            title: value
          description: 'With event_id or zones_of: by the lower-case name of the state.'
        accounts:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Account'
          title: accounts
          description: With sets. Outside an event or zone there is one set, with no state.
        watched:
          title: watched
          description: As in ListPathsResponse.
          $ref: '#/components/schemas/changewatch.v1.Watched'
      title: CountPathsResponse
      additionalProperties: false
    changewatch.v1.CountPathsResponse.StatesEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: integer
          title: value
      title: StatesEntry
      additionalProperties: false
    changewatch.v1.Coverage:
      type: object
      properties:
        paths:
          type: integer
          title: paths
        checked_last_minute:
          type: integer
          title: checked_last_minute
        checked_last_hour:
          type: integer
          title: checked_last_hour
        checked_last_day:
          type: integer
          title: checked_last_day
        oldest_check:
          title: oldest_check
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        nearest:
          type: string
          title: nearest
          description: 'If no path matches the filter''s address: the tracked destination that stands for its network, if there is one.'
      title: Coverage
      additionalProperties: false
      description: Coverage says how lately some paths were last checked.
    changewatch.v1.CreateTokenRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        role:
          title: role
          $ref: '#/components/schemas/changewatch.v1.Role'
        lifetime:
          title: lifetime
          description: If unset, a join token lasts an hour, and any other until it is revoked.
          $ref: '#/components/schemas/google.protobuf.Duration'
        vantage_points:
          type: array
          items:
            type: string
          title: vantage_points
          description: A join token enrols only these, in place of any prober they had. With none, it enrols any name that is new.
        request_id:
          type: string
          title: request_id
          description: |-
            Any random text. A request that repeats it gets the same token. Without it, a repeat makes no second token,
             and gets ALREADY_EXISTS.
        standing:
          type: boolean
          title: standing
          description: 'For a join token that names one vantage point, and stays with its prober: it need not expire, and enrols only while no prober is at work there.'
      title: CreateTokenRequest
      additionalProperties: false
    changewatch.v1.CreateTokenResponse:
      type: object
      properties:
        secret:
          type: string
          title: secret
          description: The token itself. It is not stored.
        token:
          title: token
          $ref: '#/components/schemas/changewatch.v1.Token'
      title: CreateTokenResponse
      additionalProperties: false
    changewatch.v1.Degradation:
      type: object
      properties:
        id:
          type: string
          title: id
        summary:
          type: string
          title: summary
        latest:
          title: latest
          description: The latest minute in which anything arose there.
          $ref: '#/components/schemas/changewatch.v1.Quality'
        began_at:
          title: began_at
          description: Both are whole minutes. The end is unset while it goes on, or nothing shows that it has ended.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        ended_at:
          title: ended_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        settled:
          type: boolean
          title: settled
          description: It ended because it was six hours old, and the link may not have recovered.
        rules:
          type: array
          items:
            type: string
          title: rules
          description: 'Only an alert has the rest: the rules that have matched, when the first did, and the paths through latest.hop.'
        alerted_at:
          title: alerted_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        paths:
          type: integer
          title: paths
        unconfirmed:
          type:
            - boolean
            - "null"
          title: unconfirmed
          description: It has not ended, but too few probes have crossed the link in the last minutes to show whether it goes on.
        withdrawn:
          type:
            - boolean
            - "null"
          title: withdrawn
          description: It ended because another link proved to account for it.
      title: Degradation
      additionalProperties: false
      description: Degradation is a time in which a link adds delay or loses packets.
    changewatch.v1.DescribeEventRequest:
      type: object
      properties:
        id:
          type:
            - integer
            - string
          title: id
          format: int64
          description: The id of a merged event leads to the event that it joined.
        round:
          type: integer
          title: round
          description: The latest if zero.
      title: DescribeEventRequest
      additionalProperties: false
    changewatch.v1.Description:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        event:
          title: event
          $ref: '#/components/schemas/changewatch.v1.Event'
        sampled:
          type: integer
          title: sampled
          description: |-
            How many reported paths were read for the routes. If that is fewer than all, the graphs
             and what is said of reachability and delay are estimates, scaled to the whole event.
        all:
          title: all
          $ref: '#/components/schemas/changewatch.v1.Impact'
        vantage_points:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Impact'
          title: vantage_points
          description: The most affected, named as in GetEventResponse.
        origins:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Impact'
          title: origins
        labels:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Impact'
          title: labels
        routers:
          title: routers
          $ref: '#/components/schemas/changewatch.v1.Graph'
        networks:
          title: networks
          $ref: '#/components/schemas/changewatch.v1.Graph'
        progress:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Progress'
          title: progress
          description: Oldest first, over all rounds. It is empty for a small event.
        example:
          title: example
          description: The first change that was seen.
          $ref: '#/components/schemas/changewatch.v1.Change'
        recovery:
          title: recovery
          description: As in GetEventResponse.
          $ref: '#/components/schemas/changewatch.v1.Recovery'
        merged_from:
          type:
            - integer
            - string
          title: merged_from
          format: int64
        watched:
          oneOf:
            - $ref: '#/components/schemas/changewatch.v1.Watched'
            - type: "null"
          title: watched
          description: 'Only in a post-mortem: how much of the round was watched.'
        left_out:
          oneOf:
            - $ref: '#/components/schemas/changewatch.v1.LeftOut'
            - type: "null"
          title: left_out
      title: Description
      additionalProperties: false
      description: Description is an event summed up for a person. Its size does not grow with the event's.
    changewatch.v1.Destination:
      type: object
      properties:
        address:
          type: string
          title: address
        labels:
          type: object
          title: labels
          additionalProperties:
            type: string
            title: value
      title: Destination
      additionalProperties: false
    changewatch.v1.Destination.LabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: LabelsEntry
      additionalProperties: false
    changewatch.v1.Detour:
      type: object
      properties:
        paths:
          type: integer
          title: paths
        from:
          title: from
          description: The last hop that they kept, if any, and their first three new ones.
          $ref: '#/components/schemas/changewatch.v1.Suspect'
        via:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Suspect'
          title: via
        cut_off:
          type: boolean
          title: cut_off
          description: They were refused, looped or went dark.
        seen_at:
          title: seen_at
          description: When one of them last took it, and in which event, if any.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
        measured:
          type: integer
          title: measured
          description: Those that were traced on it. The rest were predicted to have taken it.
      title: Detour
      additionalProperties: false
      description: Detour is one way that paths have taken around a place.
    changewatch.v1.DiffRoutesRequest:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        from:
          title: from
          description: If unset, the route before the one at `to`.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        to:
          title: to
          description: Now if unset.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: DiffRoutesRequest
      additionalProperties: false
    changewatch.v1.DiffRoutesResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        old_route:
          title: old_route
          $ref: '#/components/schemas/changewatch.v1.Route'
        new_route:
          title: new_route
          $ref: '#/components/schemas/changewatch.v1.Route'
        zones:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Zone'
          title: zones
        destination:
          type:
            - string
            - "null"
          title: destination
          description: As in GetHistoryResponse.
        watched:
          title: watched
          description: Between the two times. With no from, the span begins when the old route was measured.
          $ref: '#/components/schemas/changewatch.v1.Watched'
      title: DiffRoutesResponse
      additionalProperties: false
    changewatch.v1.EarlierMove:
      type: object
      properties:
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
        round:
          title: round
          $ref: '#/components/schemas/changewatch.v1.Round'
        state:
          title: state
          description: Changed, or inferred_changed.
          $ref: '#/components/schemas/changewatch.v1.PathState'
      title: EarlierMove
      additionalProperties: false
      description: EarlierMove is a path's place in a round that is over.
    changewatch.v1.Effect:
      type: object
      properties:
        round:
          type: integer
          title: round
          description: The latest round that moved any of them.
        harm:
          title: harm
          $ref: '#/components/schemas/changewatch.v1.Harm'
        paths:
          type: integer
          title: paths
        unreachable:
          type: integer
          title: unreachable
          description: Those that stop short of where they usually end, and those of which that is not known.
        unknown:
          type: integer
          title: unknown
        sampled:
          type: integer
          title: sampled
          description: How many paths were read. If that is fewer than all, unreachable and unknown are estimates.
        rtt_before_ms:
          type: number
          title: rtt_before_ms
          format: double
          description: As in Impact, like timed, slower and measured.
        rtt_after_ms:
          type: number
          title: rtt_after_ms
          format: double
        hit:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Share'
          title: hit
          description: The three heaviest labels or, failing those, origins or vantage points.
        timed:
          type: integer
          title: timed
        slower:
          title: slower
          $ref: '#/components/schemas/changewatch.v1.Slowdown'
        measured:
          type: integer
          title: measured
        healed:
          type:
            - integer
            - "null"
          title: healed
          description: |-
            Those that were cut off, and got through again while the round went on. Unset if there are none.
             An open round tells how things are now, so unreachable lacks them. A closed one keeps its worst, and has them.
        already_unreachable:
          type:
            - integer
            - "null"
          title: already_unreachable
          description: Those that something else had cut off before the round, at another place. Unreachable lacks them. Unset if there are none.
        never_answered:
          type:
            - integer
            - "null"
          title: never_answered
          description: Those of the unreachable whose destinations never answered, and that only lack routers' replies now. Their traffic may still pass.
        minutes_apart:
          type:
            - integer
            - "null"
          title: minutes_apart
          description: As in Impact.
        off_cause:
          type:
            - integer
            - "null"
          title: off_cause
          description: |-
            Those that never crossed the router which is the guessed cause, if the inventory has that and they are over a tenth.
             The guess is then wrong for them, as when the fault is inside a tunnel.
      title: Effect
      additionalProperties: false
      description: Effect is what one round of an event did to the reported paths that pass the request's filter.
    changewatch.v1.EndWindowRequest:
      type: object
      properties:
        name:
          type: string
          title: name
      title: EndWindowRequest
      additionalProperties: false
      description: Ends a window now, or cancels one that has not begun.
    changewatch.v1.Enrolment:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        token:
          type: string
          title: token
          description: The name of the join token.
        enrolled_at:
          title: enrolled_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        revoked_at:
          title: revoked_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Enrolment
      additionalProperties: false
    changewatch.v1.Event:
      type: object
      properties:
        id:
          type:
            - integer
            - string
          title: id
          format: int64
        status:
          title: status
          $ref: '#/components/schemas/changewatch.v1.EventStatus'
        round:
          type: integer
          title: round
          description: Counts from 1, and goes up each time the event happens again.
        first_seen:
          title: first_seen
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        began_at:
          title: began_at
          description: The first sign of this round, when it was first shown, and when it ended.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        opened_at:
          title: opened_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        closed_at:
          title: closed_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        suspects:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Suspect'
          title: suspects
          description: At most five addresses at or next to the cause, likeliest first.
        merged_into:
          type:
            - integer
            - string
          title: merged_into
          format: int64
        tally:
          title: tally
          description: Unset in membership updates.
          $ref: '#/components/schemas/changewatch.v1.Tally'
        maintenance:
          type: string
          title: maintenance
          description: The maintenance window that covers this round, if any.
        rounds:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Round'
          title: rounds
          description: Every round that was shown, oldest first, the latest included.
        cause:
          title: cause
          description: Unset if nothing better than the suspects is known.
          $ref: '#/components/schemas/changewatch.v1.Cause'
        locality:
          title: locality
          description: Unset until the operator has named their own networks.
          $ref: '#/components/schemas/changewatch.v1.Locality'
        router_messages:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.RouterMessage'
          title: router_messages
          description: What routers said at this round's place and time, oldest first. Set by GetEvent and DescribeEvent.
        background:
          type: boolean
          title: background
          description: Everyday change at the edge, and not an incident.
        effect:
          title: effect
          description: What it did, and to whom. Set where the request asks for it.
          $ref: '#/components/schemas/changewatch.v1.Effect'
        headline:
          type: string
          title: headline
          description: Where it is, what it did, who is hit and whether it is over, in one line. Set with effect.
        at_asn:
          type: boolean
          title: at_asn
          description: It is listed because of ListEventsRequest.or_at_asn, so its counts are not narrowed to that origin.
        repair_unseen:
          type: boolean
          title: repair_unseen
          description: It was undone without a probe having shown a repair at its place, as when its paths take a way around that. The fault may last.
        from_igp:
          type:
            - boolean
            - "null"
          title: from_igp
          description: |-
            Links left the IGP's topology, and its paths are inferred from that alone: they moved inside a tunnel, and show the same hops.
             Those that had other equal-cost ways may not have moved, and are superseded. It has no example.
      title: Event
      additionalProperties: false
      description: Event is one routing event. The counts are those of its latest round.
    changewatch.v1.EventStatus:
      type: string
      title: EventStatus
      enum:
        - EVENT_STATUS_UNSPECIFIED
        - EVENT_STATUS_OPEN
        - EVENT_STATUS_UNDONE
        - EVENT_STATUS_SETTLED
        - EVENT_STATUS_MERGED
    changewatch.v1.Evidence:
      type: string
      title: Evidence
      enum:
        - EVIDENCE_UNSPECIFIED
        - EVIDENCE_MEASURED
        - EVIDENCE_CARRIED
        - EVIDENCE_PREDICTED
        - EVIDENCE_UNKNOWN
      description: Evidence says how a hop of a route is known.
    changewatch.v1.ExplainPathRequest:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        earlier:
          type: boolean
          title: earlier
          description: Also search the events that are over, for earlier.
      title: ExplainPathRequest
      additionalProperties: false
    changewatch.v1.ExplainPathResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        route:
          title: route
          $ref: '#/components/schemas/changewatch.v1.GetRouteResponse'
        standings:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Standing'
          title: standings
        reasons:
          type: array
          items:
            type: string
          title: reasons
          description: 'The scheduler''s account, in sentences: rank, probes, replies, and what an inference rests on.'
        earlier:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.EarlierMove'
          title: earlier
          description: 'If asked for: the last five rounds that moved the path and are over, newest first, among the newest 4,000 events.'
      title: ExplainPathResponse
      additionalProperties: false
    changewatch.v1.Exposure:
      type: object
      properties:
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
        round:
          type: integer
          title: round
        paths:
          type:
            - integer
            - string
          title: paths
          format: int64
        began_at:
          title: began_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        closed_at:
          title: closed_at
          description: Unset while it goes on.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Exposure
      additionalProperties: false
      description: |-
        Exposure is the paths that an event did not move, though it hit another equal-cost branch of a balancer that they cross.
         Other flows to their destinations take that branch. It goes by the branches that paths take today.
    changewatch.v1.Fate:
      type: string
      title: Fate
      enum:
        - FATE_UNSPECIFIED
        - FATE_PENDING
        - FATE_NOT_SPREADING
        - FATE_CORRECTION
        - FATE_BALANCING
        - FATE_IN_EVENT
        - FATE_UNDO
      description: Fate is what triage made of a change.
    changewatch.v1.ForeignRoute:
      type: object
      properties:
        prefix:
          type: string
          title: prefix
        origin:
          type: integer
          title: origin
          description: The end of its AS path. The upstream is zero if the origin is your neighbour.
        upstream:
          type: integer
          title: upstream
        within:
          type: string
          title: within
          description: The customer's prefix that it is or lies in, and the labels of that.
        labels:
          type: object
          title: labels
          additionalProperties:
            type: string
            title: value
        expected_origin:
          type: integer
          title: expected_origin
        expected_upstreams:
          type: array
          items:
            type: integer
          title: expected_upstreams
          description: The first 8, besides your own networks.
        router:
          type: string
          title: router
          description: A router that has it, and its neighbour that sent it. That is empty for a Loc-RIB.
        peer:
          type: string
          title: peer
        target:
          type: string
          title: target
          description: The address that is probed in it meanwhile, if any.
      title: ForeignRoute
      additionalProperties: false
    changewatch.v1.ForeignRoute.LabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: LabelsEntry
      additionalProperties: false
    changewatch.v1.ForeignRoutes:
      type: object
      properties:
        prefixes:
          type: integer
          title: prefixes
          description: How many prefixes had one when they were last counted.
        routes:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.ForeignRoute'
          title: routes
          description: At most 64.
      title: ForeignRoutes
      additionalProperties: false
      description: ForeignRoutes lead into customers' prefixes from an origin, or through an upstream, that is not expected.
    changewatch.v1.Gap:
      type: object
      properties:
        since:
          title: since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        reason:
          title: reason
          $ref: '#/components/schemas/changewatch.v1.GapReason'
        paths:
          type:
            - integer
            - string
          title: paths
          format: int64
        vantage_points:
          type: integer
          title: vantage_points
          description: How many vantage points those paths are from, and the first five by name.
        names:
          type: array
          items:
            type: string
          title: names
        in_part:
          type: boolean
          title: in_part
          description: It stands for several shorter gaps, so some of the paths were watched for some of this time.
      title: Gap
      additionalProperties: false
      description: Gap is a time in which some paths were not watched.
    changewatch.v1.GapReason:
      type: string
      title: GapReason
      enum:
        - GAP_REASON_UNSPECIFIED
        - GAP_REASON_BEFORE_HISTORY
        - GAP_REASON_UNRECORDED
        - GAP_REASON_PAUSED
        - GAP_REASON_OFFLINE
        - GAP_REASON_BLIND
        - GAP_REASON_IDLE
        - GAP_REASON_UNDISCOVERED
        - GAP_REASON_EXCLUDED
        - GAP_REASON_REMOVED
        - GAP_REASON_CUT_OFF
    changewatch.v1.GetEventRequest:
      type: object
      properties:
        id:
          type:
            - integer
            - string
          title: id
          format: int64
          description: The id of a merged event leads to the event that it joined.
        top:
          type: integer
          title: top
          description: Also rank who is affected, which reads every reported path, and list this many of each.
        effect:
          type: boolean
          title: effect
          description: Also fill in the event's effect and headline and, if it is closed, its recovery.
        filter:
          title: filter
          description: Count and rank only the paths that match.
          $ref: '#/components/schemas/changewatch.v1.PathFilter'
        round:
          type: integer
          title: round
          description: Give the event as it was in this round, with that round's counts; the latest if zero.
        watched:
          type: boolean
          title: watched
          description: Also say how much of the round's time was watched.
      title: GetEventRequest
      additionalProperties: false
    changewatch.v1.GetEventResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        event:
          title: event
          $ref: '#/components/schemas/changewatch.v1.Event'
        leads:
          type: array
          items:
            type: string
          title: leads
          description: The hops whose paths the event accounts for.
        example:
          title: example
          description: The first change that was seen.
          $ref: '#/components/schemas/changewatch.v1.Change'
        top_vantage_points:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Share'
          title: top_vantage_points
        top_origins:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Share'
          title: top_origins
          description: Named like "AS64500".
        top_labels:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Share'
          title: top_labels
          description: Named like "customer=acme". Labels that differ only in case are one, as they are to a filter.
        recovery:
          title: recovery
          $ref: '#/components/schemas/changewatch.v1.Recovery'
        merged_from:
          type:
            - integer
            - string
          title: merged_from
          format: int64
          description: The id that was asked for, if that event was merged into this one.
        weight:
          type: number
          title: weight
          format: double
          description: 'With top: the weight of all the reported paths, as in Share.'
        watched:
          title: watched
          description: If asked for. It is about all the paths that pass the filter, moved or not.
          $ref: '#/components/schemas/changewatch.v1.Watched'
        left_out:
          oneOf:
            - $ref: '#/components/schemas/changewatch.v1.LeftOut'
            - type: "null"
          title: left_out
      title: GetEventResponse
      additionalProperties: false
    changewatch.v1.GetHistoryRequest:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        since:
          title: since
          description: Routes measured in [since, until). Either may be unset.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        limit:
          type: integer
          title: limit
          description: The newest this many; 1,000 by default and 10,000 at most.
      title: GetHistoryRequest
      additionalProperties: false
    changewatch.v1.GetHistoryResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        changes:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Change'
          title: changes
          description: Oldest first.
        checked_at:
          title: checked_at
          description: As in GetRouteResponse.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        truncated:
          type: boolean
          title: truncated
          description: 'There are older rows: ask again with until set to the first row''s time.'
        event_ids:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: event_ids
          description: The latest 100 events that moved the path in that span. Most moves are never traced, and so have no row.
        destination:
          type:
            - string
            - "null"
          title: destination
          description: 'Set if the answer is about another address than was asked for: the one that is probed for its prefix.'
        watched:
          title: watched
          description: With no since, the span begins at the path's first row.
          $ref: '#/components/schemas/changewatch.v1.Watched'
      title: GetHistoryResponse
      additionalProperties: false
    changewatch.v1.GetImpactRequest:
      type: object
      properties:
        hop:
          type: string
          title: hop
          description: A router or port of the inventory, or an address, which stands for the link that it is on.
        link:
          type: array
          items:
            type: string
          title: link
          description: The two ends of a link. Two routers stand for all the links between them.
        neighbour_asn:
          type: integer
          title: neighbour_asn
          description: All the links between the operator's network and this AS.
        filter:
          title: filter
          $ref: '#/components/schemas/changewatch.v1.PathFilter'
        top:
          type: integer
          title: top
          description: How many labels, origins, vantage points and detours to list; 10 by default and 1,000 at most.
      title: GetImpactRequest
      additionalProperties: false
      description: Set exactly one of hop, link and neighbour_asn.
    changewatch.v1.GetImpactResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        paths:
          type: integer
          title: paths
        weight:
          type: number
          title: weight
          format: double
        top_labels:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Share'
          title: top_labels
          description: As in GetEventResponse.
        top_origins:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Share'
          title: top_origins
        top_vantage_points:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Share'
          title: top_vantage_points
        hops:
          type: array
          items:
            type: string
          title: hops
          description: The addresses that a hop or link was taken to stand for.
        detours:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Detour'
          title: detours
          description: Where the paths went when they were last off it, commonest first.
        rerouted:
          type: integer
          title: rerouted
          description: Those that were last seen on another way, those last seen cut off, and those of which neither is known.
        cut_off:
          type: integer
          title: cut_off
        unknown:
          type: integer
          title: unknown
        sampled:
          type: integer
          title: sampled
          description: How many paths' past was read. If that is fewer than all, those counts and the detours' are estimates.
        warnings:
          type: array
          items:
            type: string
          title: warnings
          description: Why the answer may fall short, as sentences for a person.
        left_out:
          oneOf:
            - $ref: '#/components/schemas/changewatch.v1.LeftOut'
            - type: "null"
          title: left_out
          description: What a larger top would add.
        more_detours:
          type: integer
          title: more_detours
        cannot_tell:
          type:
            - boolean
            - "null"
          title: cannot_tell
          description: |-
            No route has ever shown the place, or none does now while some cross hidden routers of its network.
             It may be idle, or carry any number of paths inside a tunnel, so the counts mean nothing.
        moved_off:
          type:
            - integer
            - "null"
          title: moved_off
          description: Those that open events have moved off it since their last traces, and onto it. Only the latter are among the paths.
        moved_on:
          type:
            - integer
            - "null"
          title: moved_on
        hidden:
          type:
            - integer
            - "null"
          title: hidden
          description: 'Those of the paths whose routes do not show it, and that cross it by the IGP''s topology: by every shortest way, and by only some.'
        hidden_perhaps:
          type:
            - integer
            - "null"
          title: hidden_perhaps
      title: GetImpactResponse
      additionalProperties: false
      description: 'The paths that cross a place now: by their latest measured routes or, if an open event has moved them since, their predicted ones.'
    changewatch.v1.GetQualityRequest:
      type: object
      properties:
        hop:
          type: string
          title: hop
          description: The history of one link, by the address or name of a port at either end; or of all the links of a router.
        label:
          type: string
          title: label
          description: The history of one label, such as "customer=acme".
        by_label:
          type: boolean
          title: by_label
          description: Rank labels, and not links.
        since:
          title: since
          description: A history begins an hour before its end if this is unset, and spans a day at most.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          description: The last minute is the latest to have ended by then. Now if unset.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        top:
          type: integer
          title: top
          description: How many are ranked; 20 by default and 1,000 at most.
      title: GetQualityRequest
      additionalProperties: false
      description: With neither hop nor label, it ranks the links or labels of one minute.
    changewatch.v1.GetQualityResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        since:
          title: since
          description: The start of the first minute, and the end of the last.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        rows:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Quality'
          title: rows
          description: A ranking has the worst first, and then the busiest. A history has the oldest first.
        more_rows:
          type: integer
          title: more_rows
        empty_minutes:
          type: integer
          title: empty_minutes
          description: The minutes that have no row, and those whose rows lack the probes of some shard, as after a failover.
        partial_minutes:
          type: integer
          title: partial_minutes
        degradations:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Degradation'
          title: degradations
          description: Those that go on now, or ended in the last hour, newest first. A history has only its own links'.
      title: GetQualityResponse
      additionalProperties: false
    changewatch.v1.GetRouteRequest:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        at:
          title: at
          description: The route at this time; now if unset.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: GetRouteRequest
      additionalProperties: false
    changewatch.v1.GetRouteResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        route:
          title: route
          description: The latest measured route. Unset if there is none.
          $ref: '#/components/schemas/changewatch.v1.Route'
        checked_at:
          title: checked_at
          description: When a probe on this path was last answered, or a trace of it ended. If the reply differed from the route, staleness says so. Unset for a past time.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        current:
          type: boolean
          title: current
          description: Either current is true, or staleness says why not.
        staleness:
          title: staleness
          $ref: '#/components/schemas/changewatch.v1.Staleness'
        predicted:
          title: predicted
          description: Set if one of those events had the path on another route than the measured one.
          $ref: '#/components/schemas/changewatch.v1.Route'
        event_ids:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: event_ids
          description: The events that report the path as changed, and are open or were at the time asked for.
        imported:
          type: boolean
          title: imported
        vantage_point_heard_at:
          title: vantage_point_heard_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        one_off:
          type: boolean
          title: one_off
          description: 'From Trace: the path is not tracked, or other packets were asked for, so this route is not stored.'
        packets:
          title: packets
          description: 'Set if the probes are not the prober''s own: those that Trace was asked for, or else those that the watchlist gives the path now.'
          $ref: '#/components/schemas/changewatch.v1.Packets'
        watched:
          title: watched
          description: 'For a past time: from when the route was measured until that time.'
          $ref: '#/components/schemas/changewatch.v1.Watched'
        presumed_back:
          title: presumed_back
          $ref: '#/components/schemas/changewatch.v1.Presumption'
        hidden_hops:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.HiddenHop'
          title: hidden_hops
          description: Inferred from the IGP's present topology, in order. A route of the past has none.
      title: GetRouteResponse
      additionalProperties: false
    changewatch.v1.GetStatusRequest:
      type: object
      title: GetStatusRequest
      additionalProperties: false
    changewatch.v1.GetStatusResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        server:
          type: string
          title: server
          description: The address of the server that answered.
        version:
          type: string
          title: version
        ready:
          type: boolean
          title: ready
          description: It can give a current answer about every shard.
        problems:
          type: array
          items:
            type: string
          title: problems
        servers:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Server'
          title: servers
        shards:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Shard'
          title: shards
        strategy:
          type: string
          title: strategy
        replicas:
          type: integer
          title: replicas
          description: How many servers hold each shard; 0 for all. Saved data survives the loss of a minority of those.
        paused:
          type: boolean
          title: paused
        open_events:
          type: integer
          title: open_events
        vantage_points:
          type: integer
          title: vantage_points
        vantage_points_online:
          type: integer
          title: vantage_points_online
        paths:
          type:
            - integer
            - string
          title: paths
          format: int64
        unrouted_paths:
          type:
            - integer
            - string
          title: unrouted_paths
          format: int64
          description: Paths whose route is still to be discovered, less those to excluded destinations, and an estimate of how long that will take.
        discovery_left_s:
          type: number
          title: discovery_left_s
          format: double
        recheck_bound_s:
          type: number
          title: recheck_bound_s
          format: double
          description: While its vantage point probes, every path is checked again within this time.
        open_background_events:
          type: integer
          title: open_background_events
          description: Those of open_events that are everyday change at the edge.
        cluster_version:
          type: integer
          title: cluster_version
          description: The version of the rules that the servers follow. It rises once every server's release has a later one.
        resumed_from:
          title: resumed_from
          description: |-
            When the data was last written before the servers started, if every one that answers has started since.
             If their disks went back, what was saved after this time is lost.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        watchlist:
          title: watchlist
          description: Unset if no path has an interval, or the cluster is not ready.
          $ref: '#/components/schemas/changewatch.v1.Reservation'
      title: GetStatusResponse
      additionalProperties: false
      description: A server answers this even without a quorum; problems then says so, and the counts leave out what it cannot read.
    changewatch.v1.GetSummaryRequest:
      type: object
      properties:
        since:
          title: since
          description: A week before until, and now, if unset.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        by:
          title: by
          $ref: '#/components/schemas/changewatch.v1.Grouping'
        label_key:
          type: string
          title: label_key
          description: 'With GROUPING_LABEL: only the labels of this name.'
        filter:
          title: filter
          $ref: '#/components/schemas/changewatch.v1.PathFilter'
        background:
          type: boolean
          title: background
          description: Also count everyday change at the edge.
        top:
          type: integer
          title: top
          description: How many rows; 20 by default and 1,000 at most.
        or_at_asn:
          type: boolean
          title: or_at_asn
          description: 'With filter.asn: a round that was surely in that AS or at its border counts with its paths to any origin.'
        hop:
          type: string
          title: hop
          description: Only the rounds that were, or may have been, at this place. It is as in ListEventsRequest.
      title: GetSummaryRequest
      additionalProperties: false
      description: A long span may be refused with RESOURCE_EXHAUSTED at first. The server keeps what it has worked out, so ask again.
    changewatch.v1.GetSummaryResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        since:
          title: since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        all:
          title: all
          $ref: '#/components/schemas/changewatch.v1.Toll'
        rows:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Toll'
          title: rows
          description: By dark path-minutes, and then by all path-minutes.
        more_rows:
          type: integer
          title: more_rows
        step:
          title: step
          description: The length of each step of the tolls' series, the first of which begins at since.
          $ref: '#/components/schemas/google.protobuf.Duration'
        watched:
          title: watched
          description: For all the paths that pass the filter.
          $ref: '#/components/schemas/changewatch.v1.Watched'
      title: GetSummaryResponse
      additionalProperties: false
    changewatch.v1.GetTopologyRequest:
      type: object
      title: GetTopologyRequest
      additionalProperties: false
    changewatch.v1.GetTopologyResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        topology:
          title: topology
          description: Unset if there is none.
          $ref: '#/components/schemas/changewatch.v1.Topology'
        source:
          type: string
          title: source
          description: Who last gave it, and when.
        heard_at:
          title: heard_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        set_aside:
          type: string
          title: set_aside
          description: Why nothing is inferred from it, if so.
        gone:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.GoneLink'
          title: gone
          description: The links that have left it in the last day, and are not back.
      title: GetTopologyResponse
      additionalProperties: false
    changewatch.v1.GoneLink:
      type: object
      properties:
        link:
          title: link
          $ref: '#/components/schemas/changewatch.v1.TopologyLink'
        left_at:
          title: left_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: GoneLink
      additionalProperties: false
    changewatch.v1.Graph:
      type: object
      properties:
        nodes:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.GraphNode'
          title: nodes
        links:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.GraphLink'
          title: links
      title: Graph
      additionalProperties: false
      description: Graph is the old and new routes of an event's paths, merged, and cut down to the hops that matter most.
    changewatch.v1.GraphLink:
      type: object
      properties:
        from:
          type: integer
          title: from
          description: Indexes into Graph.nodes.
        to:
          type: integer
          title: to
        kind:
          title: kind
          $ref: '#/components/schemas/changewatch.v1.LinkKind'
        paths:
          type: integer
          title: paths
      title: GraphLink
      additionalProperties: false
      description: GraphLink is the paths that go from one node to another, maybe by hops that are not drawn.
    changewatch.v1.GraphNode:
      type: object
      properties:
        kind:
          title: kind
          $ref: '#/components/schemas/changewatch.v1.NodeKind'
        id:
          type: string
          title: id
          description: A name, an address or "AS64500". It is empty for the node that stands for all the others of its kind.
        name:
          type: string
          title: name
          description: From the inventory.
        asn:
          type: integer
          title: asn
        suspect:
          type: boolean
          title: suspect
        before:
          type: integer
          title: before
          description: How many paths crossed it before the event, and after.
        after:
          type: integer
          title: after
      title: GraphNode
      additionalProperties: false
    changewatch.v1.Grouping:
      type: string
      title: Grouping
      enum:
        - GROUPING_UNSPECIFIED
        - GROUPING_LINK
        - GROUPING_NEIGHBOUR
        - GROUPING_LABEL
    changewatch.v1.Harm:
      type: string
      title: Harm
      enum:
        - HARM_UNSPECIFIED
        - HARM_REROUTED
        - HARM_SLOWER
        - HARM_UNREACHABLE
      description: Harm is the worst that an event did to its paths.
    changewatch.v1.HiddenHop:
      type: object
      properties:
        before_ttl:
          type: integer
          title: before_ttl
          description: The TTL of the next hop that answers.
        router:
          type: string
          title: router
        address:
          type: string
          title: address
          description: That of the port by which the path comes to it, if there is just one and it is known.
        share:
          type: number
          title: share
          format: double
          description: 'Under 1 if there are equal-cost ways around it: the part of all flows that crosses it, if routers split them evenly.'
      title: HiddenHop
      additionalProperties: false
      description: HiddenHop is a router that lies between two hops of a route, and does not show.
    changewatch.v1.HintRequest:
      type: object
      properties:
        hops:
          type: array
          items:
            type: string
          title: hops
          description: One hop, or the two ends of a link.
        asn:
          type: integer
          title: asn
        prefix:
          type: string
          title: prefix
      title: HintRequest
      additionalProperties: false
      description: Set exactly one. It is probed at once; nothing is reported until probes agree.
    changewatch.v1.Hop:
      type: object
      properties:
        evidence:
          title: evidence
          $ref: '#/components/schemas/changewatch.v1.Evidence'
        asn:
          type: integer
          title: asn
        rtt_ms:
          type: number
          title: rtt_ms
          format: double
        mpls_labels:
          type: array
          items:
            type: integer
          title: mpls_labels
          description: Top first.
        others:
          type: array
          items:
            type: string
          title: others
          description: Further addresses that answered the same TTL on the same flow.
        name:
          type: string
          title: name
          description: From the inventory.
      title: Hop
      additionalProperties: false
      description: Hop is what is known of one hop besides its address.
    changewatch.v1.Impact:
      type: object
      properties:
        name:
          type: string
          title: name
        paths:
          type: integer
          title: paths
        unreachable:
          type: integer
          title: unreachable
          description: Those whose new route is refused, loops or goes dark, and those whose new route is not known yet.
        unknown:
          type: integer
          title: unknown
        rtt_before_ms:
          type: number
          title: rtt_before_ms
          format: double
          description: |-
            The median round trip before, that plus the median change, and the number of sampled paths that they rest on.
             All are zero unless enough paths have two times that can be compared (docs/delay-and-loss.md).
        rtt_after_ms:
          type: number
          title: rtt_after_ms
          format: double
        timed:
          type: integer
          title: timed
        weight:
          type: number
          title: weight
          format: double
          description: As in Share.
        slower:
          title: slower
          description: Unset unless enough of the timed paths became slower.
          $ref: '#/components/schemas/changewatch.v1.Slowdown'
        measured:
          type: integer
          title: measured
          description: Those whose new route was traced, and not predicted.
        minutes_apart:
          type:
            - integer
            - "null"
          title: minutes_apart
          description: The median age of the times before, when those after were measured. Unset if it is under half a minute.
      title: Impact
      additionalProperties: false
      description: Impact is what an event did to some of its reported paths.
    changewatch.v1.ImportRequest:
      type: object
      properties:
        records:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Record'
          title: records
        bulk:
          type: string
          title: bulk
          format: byte
          description: One pack of the bulk format, which holds routes of one vantage point.
      title: ImportRequest
      additionalProperties: false
      description: Importing the same thing twice stores it once, so a failed call may be sent again.
    changewatch.v1.ImportResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        stored:
          type: integer
          title: stored
        skipped:
          type: object
          title: skipped
          additionalProperties:
            type: integer
            title: value
          description: What was not stored, by reason.
      title: ImportResponse
      additionalProperties: false
    changewatch.v1.ImportResponse.SkippedEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: integer
          title: value
      title: SkippedEntry
      additionalProperties: false
    changewatch.v1.Interface:
      type: object
      properties:
        address:
          type: string
          title: address
        router:
          type: string
          title: router
        name:
          type: string
          title: name
        site:
          type: string
          title: site
        prefix_length:
          type: integer
          title: prefix_length
          description: That of its subnet, if known. It says which address is at the other end of the link.
      title: Interface
      additionalProperties: false
    changewatch.v1.LeftOut:
      type: object
      properties:
        labels:
          type: integer
          title: labels
        origins:
          type: integer
          title: origins
        vantage_points:
          type: integer
          title: vantage_points
      title: LeftOut
      additionalProperties: false
      description: LeftOut counts the rows of rankings that a larger top would add. It is unset if they are whole.
    changewatch.v1.Level:
      type: string
      title: Level
      enum:
        - LEVEL_UNSPECIFIED
        - LEVEL_TOO_LITTLE
        - LEVEL_USUAL
        - LEVEL_RAISED
        - LEVEL_ARISES_HERE
      description: Level is what a minute's probes say of delay, or of loss.
    changewatch.v1.LinkKind:
      type: string
      title: LinkKind
      enum:
        - LINK_KIND_UNSPECIFIED
        - LINK_KIND_KEPT
        - LINK_KIND_LEFT
        - LINK_KIND_JOINED
    changewatch.v1.ListAlertsRequest:
      type: object
      title: ListAlertsRequest
      additionalProperties: false
    changewatch.v1.ListAlertsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        alerts:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Alert'
          title: alerts
          description: Those that fire or closed in the last hour, newest first.
        backlogs:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Backlog'
          title: backlogs
        not_back:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Window'
          title: not_back
          description: The windows that have ended with paths that are still not back. Each is an alert too.
        given_up:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Backlog'
          title: given_up
          description: What was given up after three days. It is listed until a week after the last.
        partial_since:
          title: partial_since
          description: 'Set if alerts may be missing: events since then have not been judged on all their paths, as while a shard is down.'
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        degraded:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Degradation'
          title: degraded
          description: The alerts about delay and loss that fire or closed in the last hour, newest first.
        not_back_closed:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Window'
          title: not_back_closed
          description: The windows that left not_back in the last hour, because their paths came back or 15 minutes passed.
      title: ListAlertsResponse
      additionalProperties: false
    changewatch.v1.ListChangesRequest:
      type: object
      properties:
        since:
          title: since
          description: Routes measured in [since, until). Either may be unset.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        vantage_point:
          type: string
          title: vantage_point
          description: Every vantage point if empty.
        first_routes:
          type: boolean
          title: first_routes
          description: Also list each path's first route, which makes this the whole history.
        page_size:
          type: integer
          title: page_size
        page_token:
          type: string
          title: page_token
        labels:
          type: boolean
          title: labels
          description: Fill in each change's labels and origin.
        filter:
          title: filter
          $ref: '#/components/schemas/changewatch.v1.PathFilter'
      title: ListChangesRequest
      additionalProperties: false
    changewatch.v1.ListChangesResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        changes:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Change'
          title: changes
          description: Grouped by path, each path's oldest first.
        next_page_token:
          type: string
          title: next_page_token
          description: Empty on the last page. A page may be short, or empty, without being the last.
        event_ids:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: event_ids
          description: 'On the first page: the latest 100 events that moved such paths in that span. Most moves are never traced, and so have no row.'
        watched:
          title: watched
          description: Set on the first page. With no since, the span begins when the history does.
          $ref: '#/components/schemas/changewatch.v1.Watched'
      title: ListChangesResponse
      additionalProperties: false
    changewatch.v1.ListCredentialsRequest:
      type: object
      title: ListCredentialsRequest
      additionalProperties: false
    changewatch.v1.ListCredentialsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        tokens:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Token'
          title: tokens
          description: Both by name.
        probers:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Enrolment'
          title: probers
      title: ListCredentialsResponse
      additionalProperties: false
    changewatch.v1.ListDestinationsRequest:
      type: object
      properties:
        filter:
          title: filter
          $ref: '#/components/schemas/changewatch.v1.PathFilter'
        page_size:
          type: integer
          title: page_size
          description: 1,000 by default and 10,000 at most.
        page_token:
          type: string
          title: page_token
      title: ListDestinationsRequest
      additionalProperties: false
    changewatch.v1.ListDestinationsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        destinations:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.TrackedDestination'
          title: destinations
          description: By address.
        next_page_token:
          type: string
          title: next_page_token
          description: Empty on the last page.
      title: ListDestinationsResponse
      additionalProperties: false
    changewatch.v1.ListEventsRequest:
      type: object
      properties:
        statuses:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.EventStatus'
          title: statuses
          description: Any status if empty.
        since:
          title: since
          description: Events that were going on at some moment of [since, until).
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        filter:
          title: filter
          description: Only reported paths that match are counted, and events with none in any round of that time are left out.
          $ref: '#/components/schemas/changewatch.v1.PathFilter'
        min_paths:
          type: integer
          title: min_paths
        page_size:
          type: integer
          title: page_size
          description: 100 by default and 1,000 at most.
        page_token:
          type: string
          title: page_token
        coverage:
          type: boolean
          title: coverage
          description: Give an empty answer its coverage even without a filter. That reads every path, so do not poll with it.
        no_background:
          type: boolean
          title: no_background
          description: Leave out background events.
        effects:
          type: boolean
          title: effects
          description: Fill in each event's effect and headline. A page may then be short without being the last.
        or_at_asn:
          type: boolean
          title: or_at_asn
          description: 'With filter.asn: also the events that are in that AS or at its border, whatever their paths'' origins.'
        hop:
          type: string
          title: hop
          description: Only events that may be at this address, prefix, router or port, read as in a maintenance window. It does not go with or_at_asn.
        no_watched:
          type: boolean
          title: no_watched
          description: Leave out watched, which needs every shard that the filter concerns.
        sides:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Side'
          title: sides
          description: Only events with a round on one of these sides, or at this neighbour. A page may then be short without being the last.
        neighbour_asn:
          type: integer
          title: neighbour_asn
      title: ListEventsRequest
      additionalProperties: false
    changewatch.v1.ListEventsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        events:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Event'
          title: events
          description: Newest first.
        next_page_token:
          type: string
          title: next_page_token
          description: Set if the list is cut.
        coverage:
          title: coverage
          description: 'Set if no event was found and the request has a filter or asks for it: how much that silence is worth.'
          $ref: '#/components/schemas/changewatch.v1.Coverage'
        watched:
          title: watched
          description: Set on the first page if the request has since, until or coverage. With no since, the span begins when the history does.
          $ref: '#/components/schemas/changewatch.v1.Watched'
      title: ListEventsResponse
      additionalProperties: false
    changewatch.v1.ListExclusionsRequest:
      type: object
      properties:
        page_size:
          type: integer
          title: page_size
          description: At most 10,000. If it is zero, one answer holds them all, however large it is.
        page_token:
          type: string
          title: page_token
      title: ListExclusionsRequest
      additionalProperties: false
    changewatch.v1.ListExclusionsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        prefixes:
          type: array
          items:
            type: string
          title: prefixes
        next_page_token:
          type: string
          title: next_page_token
          description: Empty on the last page.
      title: ListExclusionsResponse
      additionalProperties: false
    changewatch.v1.ListInventoryRequest:
      type: object
      properties:
        search:
          type: string
          title: search
          description: Only the interfaces whose router, name or site holds this, in any case.
        limit:
          type: integer
          title: limit
          description: The most to list, with no page to follow. All if zero.
        page_size:
          type: integer
          title: page_size
          description: At most 10,000. If it is zero, one answer holds them all, however large it is.
        page_token:
          type: string
          title: page_token
      title: ListInventoryRequest
      additionalProperties: false
    changewatch.v1.ListInventoryResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        interfaces:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Interface'
          title: interfaces
          description: By address.
        next_page_token:
          type: string
          title: next_page_token
          description: Empty on the last page.
      title: ListInventoryResponse
      additionalProperties: false
    changewatch.v1.ListNetworksRequest:
      type: object
      title: ListNetworksRequest
      additionalProperties: false
    changewatch.v1.ListNetworksResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        networks:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Network'
          title: networks
          description: By AS number.
      title: ListNetworksResponse
      additionalProperties: false
    changewatch.v1.ListPathsRequest:
      type: object
      properties:
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
          description: The paths that this event accounts for.
        through:
          type: string
          title: through
          description: |-
            The paths whose route crosses this hop: an address, several with commas between, or a name from the inventory.
             With event_id, either the old or the new route does. A private address needs filter.vantage_point.
        zones_of:
          title: zones_of
          description: 'The account of one change: the paths that crossed its zones at the time, each with its state.'
          $ref: '#/components/schemas/changewatch.v1.ChangeKey'
        at:
          title: at
          description: 'Without event_id and zones_of: go by the routes of this time rather than the latest.'
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        states:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.PathState'
          title: states
          description: 'With event_id or zones_of: only these states.'
        filter:
          title: filter
          $ref: '#/components/schemas/changewatch.v1.PathFilter'
        routes:
          type: boolean
          title: routes
          description: Fill in the routes, and with details, what is known of each hop.
        details:
          type: boolean
          title: details
        compact:
          type: boolean
          title: compact
          description: Send each address once a page, in hop_table. The Go client does this by itself.
        page_size:
          type: integer
          title: page_size
          description: 1,000 by default and 10,000 at most.
        page_token:
          type: string
          title: page_token
        only:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.PathKey'
          title: only
          description: Only these paths, by the addresses that are probed; 10,000 at most.
        sets:
          type: boolean
          title: sets
          description: 'For CountPaths, with filter.vantage_point: also return the paths as sets, numbered as in GetMembership.'
        one_in:
          type: integer
          title: one_in
          description: Only about one path in this many, picked by a hash. A larger number picks among the same paths.
        round:
          type: integer
          title: round
          description: 'With event_id: this round of it; the latest if zero.'
        unreachable:
          type: boolean
          title: unreachable
          description: 'Only the paths that are refused, looping or dark now, by their own traces. With event_id: those that it left so, traced or not.'
        exposed_by:
          type:
            - integer
            - string
          title: exposed_by
          format: int64
          description: 'In place of event_id, through and zones_of: the paths that are exposed to this event, as in Exposure. It takes round too.'
        labels:
          type: boolean
          title: labels
          description: Fill in each path's labels, origin and open events.
      title: ListPathsRequest
      additionalProperties: false
      description: With none of event_id, through and zones_of, every path is listed.
    changewatch.v1.ListPathsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        paths:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Path'
          title: paths
        next_page_token:
          type: string
          title: next_page_token
          description: Empty on the last page. A page may be short, or empty, without being the last.
        hop_table:
          type: array
          items:
            type: string
          title: hop_table
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
          description: 'With event_id: the event and round that are listed. Every page has those of the first.'
        round:
          type: integer
          title: round
        watched:
          title: watched
          description: 'With at, on the first page: the minute up to that time, for all the paths that pass the filter.'
          $ref: '#/components/schemas/changewatch.v1.Watched'
      title: ListPathsResponse
      additionalProperties: false
      description: Each page is a fresh read. A path is listed once, and paths are in the same order every time.
    changewatch.v1.ListUnreturnedRequest:
      type: object
      properties:
        window:
          type: string
          title: window
        routes:
          type: boolean
          title: routes
          description: Fill in old_route and new_route.
        page_size:
          type: integer
          title: page_size
          description: 1,000 by default and 10,000 at most.
        page_token:
          type: string
          title: page_token
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
          description: 'In place of window: the paths that this event moved.'
        round:
          type: integer
          title: round
          description: With event_id, as in ListPathsRequest.
        filter:
          title: filter
          $ref: '#/components/schemas/changewatch.v1.PathFilter'
        through:
          type: string
          title: through
      title: ListUnreturnedRequest
      additionalProperties: false
      description: |-
        Lists the paths that a window's events moved and that are not known to be back on their routes from before.
         For an event, Path.current says whether a path is known to be away, or has merely not been checked.
    changewatch.v1.ListVantagePointsRequest:
      type: object
      properties:
        labels:
          type: object
          title: labels
          additionalProperties:
            type: string
            title: value
          description: Only those that have these labels.
      title: ListVantagePointsRequest
      additionalProperties: false
    changewatch.v1.ListVantagePointsRequest.LabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: LabelsEntry
      additionalProperties: false
    changewatch.v1.ListVantagePointsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        vantage_points:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.VantagePoint'
          title: vantage_points
          description: By name.
      title: ListVantagePointsResponse
      additionalProperties: false
    changewatch.v1.ListWatchlistRequest:
      type: object
      title: ListWatchlistRequest
      additionalProperties: false
    changewatch.v1.ListWatchlistResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        rows:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.WatchlistRow'
          title: rows
        reservation:
          title: reservation
          description: Unset if no path has an interval.
          $ref: '#/components/schemas/changewatch.v1.Reservation'
      title: ListWatchlistResponse
      additionalProperties: false
    changewatch.v1.ListWindowsRequest:
      type: object
      title: ListWindowsRequest
      additionalProperties: false
    changewatch.v1.ListWindowsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        windows:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Window'
          title: windows
          description: By start. A window is forgotten a week after its end.
      title: ListWindowsResponse
      additionalProperties: false
    changewatch.v1.Locality:
      type: object
      properties:
        side:
          title: side
          $ref: '#/components/schemas/changewatch.v1.Side'
        neighbour:
          title: neighbour
          description: The other side of the border or, beyond it, the neighbour whose network it is in. It has no addresses, and no relation unless it is in the table.
          $ref: '#/components/schemas/changewatch.v1.Network'
        sure:
          type: boolean
          title: sure
          description: Both the cause and the owners of its routers are known. Otherwise this is the best guess.
        direction_unknown:
          type:
            - boolean
            - "null"
          title: direction_unknown
          description: |-
            Replies stop between two other networks, and those of the farther one may come back by any link. The side is then a guess,
             and no neighbour is named.
      title: Locality
      additionalProperties: false
      description: Locality says whether a cause is in the operator's network. It goes by today's networks, inventory and origins.
    changewatch.v1.MembershipRequest:
      type: object
      properties:
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
          description: If zero, every open event, and the closing of each.
        cursor:
          type: string
          title: cursor
          description: From the last update that was applied; empty to start afresh. Any server takes it.
        states:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.PathState'
          title: states
          description: Only these states; all if empty.
        no_numberings:
          type: boolean
          title: no_numberings
          description: The caller has the numberings from another stream, so send none.
      title: MembershipRequest
      additionalProperties: false
    changewatch.v1.MembershipUpdate:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        events:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Event'
          title: events
          description: Events that opened, closed or changed. Accounts of an earlier round than an event's are void.
        numberings:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Numbering'
          title: numberings
        accounts:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Account'
          title: accounts
        cursor:
          type: string
          title: cursor
        more:
          type: boolean
          title: more
          description: 'The copy is not whole yet: more follows at once.'
      title: MembershipUpdate
      additionalProperties: false
      description: MembershipUpdate brings a copy of events' paths up to date. Apply its fields in order.
    changewatch.v1.Missed:
      type: object
      properties:
        notices:
          type: integer
          title: notices
        first:
          title: first
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        last:
          title: last
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        alert_ids:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: alert_ids
          description: The first 10,000 alerts that they were about, in order. All had closed.
        windows:
          type: array
          items:
            type: string
          title: windows
          description: Every maintenance window that they were about.
        degraded_hops:
          type: array
          items:
            type: string
          title: degraded_hops
          description: The hop of every degraded link that they were about.
      title: Missed
      additionalProperties: false
      description: Missed sums up notices that will not be sent one by one.
    changewatch.v1.Movement:
      type: string
      title: Movement
      enum:
        - MOVEMENT_UNSPECIFIED
        - MOVEMENT_LEFT
        - MOVEMENT_TOOK
        - MOVEMENT_EITHER
      description: Movement says what paths did at a cause's last end.
    changewatch.v1.Network:
      type: object
      properties:
        asn:
          type: integer
          title: asn
        relation:
          title: relation
          $ref: '#/components/schemas/changewatch.v1.Relation'
        name:
          type: string
          title: name
        addresses:
          type: array
          items:
            type: string
          title: addresses
          description: Addresses of its routers that another network has numbered, such as its ends of the BGP sessions.
      title: Network
      additionalProperties: false
      description: Network is one of the operator's own ASes, or a neighbour.
    changewatch.v1.NodeKind:
      type: string
      title: NodeKind
      enum:
        - NODE_KIND_UNSPECIFIED
        - NODE_KIND_VANTAGE_POINT
        - NODE_KIND_HOP
        - NODE_KIND_NETWORK
        - NODE_KIND_ORIGIN
        - NODE_KIND_UNREACHABLE
    changewatch.v1.Notice:
      type: object
      properties:
        id:
          type: string
          title: id
          description: The same each time this notice is sent, whichever server sends it.
        kind:
          title: kind
          $ref: '#/components/schemas/changewatch.v1.NoticeKind'
        at:
          title: at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        summary:
          type: string
          title: summary
        url:
          type: string
          title: url
          description: Where to dig in.
        alert:
          title: alert
          description: One of these is set.
          $ref: '#/components/schemas/changewatch.v1.Alert'
        window:
          title: window
          $ref: '#/components/schemas/changewatch.v1.Window'
        missed:
          title: missed
          $ref: '#/components/schemas/changewatch.v1.Missed'
        degradation:
          title: degradation
          $ref: '#/components/schemas/changewatch.v1.Degradation'
        severity:
          type:
            - string
            - "null"
          title: severity
          description: The gravest severity of the rules that have matched. It is unset if that rule names none.
      title: Notice
      additionalProperties: false
      description: Notice is the body of a webhook.
    changewatch.v1.NoticeKind:
      type: string
      title: NoticeKind
      enum:
        - NOTICE_KIND_UNSPECIFIED
        - NOTICE_KIND_OPENED
        - NOTICE_KIND_UPDATED
        - NOTICE_KIND_CLOSED
        - NOTICE_KIND_WINDOW_ENDED
        - NOTICE_KIND_PATHS_BACK
        - NOTICE_KIND_MISSED
        - NOTICE_KIND_DEGRADED
        - NOTICE_KIND_DEGRADATION_ENDED
    changewatch.v1.Numbering:
      type: object
      properties:
        shard:
          type: integer
          title: shard
        first:
          type: integer
          title: first
          description: The number of destinations[0].
        destinations:
          type: array
          items:
            type: string
          title: destinations
      title: Numbering
      additionalProperties: false
      description: Numbering extends the list that numbers one shard's destinations. Numbers never change.
    changewatch.v1.Origin:
      type: object
      properties:
        prefix:
          type: string
          title: prefix
        asn:
          type: integer
          title: asn
      title: Origin
      additionalProperties: false
    changewatch.v1.Packets:
      type: object
      properties:
        protocol:
          type: string
          title: protocol
          description: '"icmp", "udp" or "tcp". It is "icmp" if only a size is given.'
        port:
          type: integer
          title: port
          description: 33435 for UDP and 443 for TCP, if it is zero.
        size:
          type: integer
          title: size
          description: That of the whole IP packet, from 64 to 1,500 bytes, which is then not fragmented. TCP takes none.
      title: Packets
      additionalProperties: false
      description: Packets says what probes look like, in place of each prober's own.
    changewatch.v1.Path:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        state:
          title: state
          $ref: '#/components/schemas/changewatch.v1.PathState'
        old_route:
          title: old_route
          description: 'In an event: the path''s last known route before it. A measured one held at its measured_at, and may have changed unseen since.'
          $ref: '#/components/schemas/changewatch.v1.Route'
        new_route:
          title: new_route
          description: 'In an event: the route that it moved the path to, measured or predicted; unset if it did not, or nothing is known.'
          $ref: '#/components/schemas/changewatch.v1.Route'
        route:
          title: route
          description: 'Outside an event: the path''s route, with the same meanings as in GetRouteResponse.'
          $ref: '#/components/schemas/changewatch.v1.Route'
        current:
          type:
            - boolean
            - "null"
          title: current
        staleness:
          title: staleness
          $ref: '#/components/schemas/changewatch.v1.Staleness'
        checked_at:
          title: checked_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        imported:
          type: boolean
          title: imported
        own_flow:
          type: boolean
          title: own_flow
        presumed_back:
          title: presumed_back
          $ref: '#/components/schemas/changewatch.v1.Presumption'
        proof:
          title: proof
          description: 'In an event, with routes, for a changed path: the probe that showed it to have moved.'
          $ref: '#/components/schemas/changewatch.v1.Proof'
        labels:
          type: object
          title: labels
          additionalProperties:
            type: string
            title: value
          description: 'If asked for: its destination''s labels and origin today and, for a latest route, the open events that report the path.'
        asn:
          type: integer
          title: asn
        event_ids:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: event_ids
        hidden_share:
          type:
            - number
            - "null"
          title: hidden_share
          format: double
          description: 'With through: the route does not show the hop, and crosses it by the IGP''s topology. It is under 1 if it has equal-cost ways around.'
        usual_unknown:
          type: boolean
          title: usual_unknown
          description: 'With unreachable and no event_id: the prober has never seen it get further, so it may always have ended there. Only an event makes a rule count it.'
      title: Path
      additionalProperties: false
    changewatch.v1.Path.LabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: LabelsEntry
      additionalProperties: false
    changewatch.v1.PathFilter:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        prefix:
          type: string
          title: prefix
          description: A destination, or a range of them in CIDR form. One that has none, but lies in a listed prefix, stands for that prefix's target.
        asn:
          type: integer
          title: asn
          description: The destination's origin AS.
        labels:
          type: object
          title: labels
          additionalProperties:
            type: string
            title: value
          description: The destination's labels. An empty name stands for any.
        vantage_point_labels:
          type: object
          title: vantage_point_labels
          additionalProperties:
            type: string
            title: value
          description: The same for the vantage point's.
      title: PathFilter
      additionalProperties: false
      description: PathFilter picks paths by their ends. Every field that is set must match.
    changewatch.v1.PathFilter.LabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: LabelsEntry
      additionalProperties: false
    changewatch.v1.PathFilter.VantagePointLabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: VantagePointLabelsEntry
      additionalProperties: false
    changewatch.v1.PathKey:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
      title: PathKey
      additionalProperties: false
    changewatch.v1.PathSet:
      type: object
      properties:
        state:
          title: state
          description: Unspecified for paths that left the account, or moved to a state that was not asked for.
          $ref: '#/components/schemas/changewatch.v1.PathState'
        destinations:
          type: string
          title: destinations
          format: byte
          description: Destination numbers as a 32-bit Roaring bitmap in its portable format.
      title: PathSet
      additionalProperties: false
    changewatch.v1.PathState:
      type: string
      title: PathState
      enum:
        - PATH_STATE_UNSPECIFIED
        - PATH_STATE_PENDING
        - PATH_STATE_CHANGED
        - PATH_STATE_UNCHANGED
        - PATH_STATE_INFERRED_CHANGED
        - PATH_STATE_INFERRED_UNCHANGED
        - PATH_STATE_NOT_SPREADING
        - PATH_STATE_BUDGET
        - PATH_STATE_NO_ANSWER
        - PATH_STATE_VANTAGE_POINT_OFFLINE
        - PATH_STATE_EXCLUDED
        - PATH_STATE_SUPERSEDED
        - PATH_STATE_UNDONE
      description: |-
        PathState is what is known of one path in one event. CHANGED and UNCHANGED rest on a probe of
         that very path. All the later ones are deferrals, each named after its reason.
    changewatch.v1.Presence:
      type: string
      title: Presence
      enum:
        - PRESENCE_UNSPECIFIED
        - PRESENCE_PERHAPS
        - PRESENCE_SURELY
      description: Presence says whether a fault is at a place.
    changewatch.v1.Presumption:
      type: object
      properties:
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
        round:
          type: integer
          title: round
        checked:
          type: integer
          title: checked
          description: Random checks of the event's paths in this path's shard since the undo, and how many of them did not find their path back.
        not_back:
          type: integer
          title: not_back
        most_away:
          type: number
          title: most_away
          format: double
          description: With 95% confidence, no more than this share of those paths were still away.
      title: Presumption
      additionalProperties: false
      description: |-
        Presumption says that a path is taken to be on its route from before an undone event, though no probe of its own has shown that yet.
         Its route is not current, and may be the detour.
    changewatch.v1.Progress:
      type: object
      properties:
        at:
          title: at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        round:
          type: integer
          title: round
        reported:
          type: integer
          title: reported
        verified:
          type: integer
          title: verified
        closed:
          type: boolean
          title: closed
          description: The round ended at this moment.
      title: Progress
      additionalProperties: false
      description: Progress is where an event stood at one moment.
    changewatch.v1.Proof:
      type: object
      properties:
        at:
          title: at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        ttl:
          type: integer
          title: ttl
          description: Who answered a single probe at this TTL. Both are unset if it was a trace, which the path's history has at that time.
        hop:
          type: string
          title: hop
      title: Proof
      additionalProperties: false
      description: Proof is a probe on one path that showed it to have left its old route.
    changewatch.v1.Quality:
      type: object
      properties:
        minute:
          title: minute
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        name:
          type: string
          title: name
          description: The link in words, or the label.
        hop:
          type: string
          title: hop
          description: 'What to ask for the link''s history by: its far end, or its near one if that never answers.'
        link:
          title: link
          description: It is sure if something arises here, and no other link explains that nearly as well.
          $ref: '#/components/schemas/changewatch.v1.Cause'
        locality:
          title: locality
          $ref: '#/components/schemas/changewatch.v1.Locality'
        vantage_point:
          type: string
          title: vantage_point
          description: Set if the hop is a private address.
        rtt_ms:
          type:
            - number
            - "null"
          title: rtt_ms
          format: float
          description: The mean round trip to the link's far end, or to those last hops, from whichever vantage points asked.
        delay:
          title: delay
          $ref: '#/components/schemas/changewatch.v1.Level'
        added_ms:
          type:
            - number
            - "null"
          title: added_ms
          format: float
          description: How much longer than usual round trips took, each compared with the same vantage point's on the same route.
        loss:
          title: loss
          $ref: '#/components/schemas/changewatch.v1.Level'
        loss_percent:
          type:
            - number
            - "null"
          title: loss_percent
          format: float
          description: Over the whole way there and back.
        probes:
          type: integer
          title: probes
        vantage_points:
          type: integer
          title: vantage_points
          description: Zero for a label.
        partial:
          type: boolean
          title: partial
          description: Some shard's probes are missing, for all of the minute or for part.
        replies_only:
          type:
            - boolean
            - "null"
          title: replies_only
          description: Loss arises here only by replies that their senders may ration. No destination's echo bears it out, so no packet may be lost.
      title: Quality
      additionalProperties: false
      description: Quality is one minute of a link, by the probes that crossed it for later hops; or of a label, by those for its routes' last hops.
    changewatch.v1.Record:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        route:
          title: route
          $ref: '#/components/schemas/changewatch.v1.Route'
        own_flow:
          type: boolean
          title: own_flow
          description: It was measured on the flow that Changewatch's prober uses for this path.
        alias:
          type: boolean
          title: alias
          description: |-
            The last hop is the destination, answering from another of its addresses.
             Without this or own_flow, a route that claims STOP_REACHED and ends elsewhere is stored with STOP_GAP.
      title: Record
      additionalProperties: false
      description: Record is a trace of a named path, as files hold it.
    changewatch.v1.Recovery:
      type: object
      properties:
        back:
          type: integer
          title: back
          description: Whatever has moved them since.
        away:
          type: integer
          title: away
          description: Their route is current, and another.
        unsure:
          type: integer
          title: unsure
          description: No probe has settled their route yet.
        sampled:
          type: integer
          title: sampled
          description: How many paths were read. If that is fewer than all, the rest are estimates. ListUnreturned is exact.
        presumed:
          type:
            - integer
            - "null"
          title: presumed
          description: 'Those of back that no trace of their own shows to be: others'' traces speak for them or, inside a tunnel, the IGP''s topology.'
        most_away:
          type:
            - number
            - "null"
          title: most_away
          format: double
          description: 'If traces speak for them: with 95% confidence, no more than this share of the event''s paths are away.'
      title: Recovery
      additionalProperties: false
      description: Recovery says whether a closed event's paths came back to the routes that they had before it.
    changewatch.v1.Relation:
      type: string
      title: Relation
      enum:
        - RELATION_UNSPECIFIED
        - RELATION_OWN
        - RELATION_CUSTOMER
        - RELATION_PEER
        - RELATION_TRANSIT
      description: Relation is what an AS is to the operator.
    changewatch.v1.RemoveServerRequest:
      type: object
      properties:
        address:
          type: string
          title: address
      title: RemoveServerRequest
      additionalProperties: false
    changewatch.v1.RemoveVantagePointsRequest:
      type: object
      properties:
        names:
          type: array
          items:
            type: string
          title: names
      title: RemoveVantagePointsRequest
      additionalProperties: false
      description: Their paths are no longer probed. Their history stays until retention ends.
    changewatch.v1.Report:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        html:
          type: string
          title: html
      title: Report
      additionalProperties: false
      description: Report is a post-mortem page that needs no other file.
    changewatch.v1.Reservation:
      type: object
      properties:
        paths:
          type:
            - integer
            - string
          title: paths
          format: int64
          description: The paths that have an interval, and those of them that have not been traced within it.
        overdue:
          type:
            - integer
            - string
          title: overdue
          format: int64
        vantage_point:
          type: string
          title: vantage_point
          description: |-
            The vantage point of whose budget they take most, its probes a second for them, and the share that those are.
             Over 0.3, its intervals are longer in proportion.
        probes_per_second:
          type: number
          title: probes_per_second
          format: double
        share:
          type: number
          title: share
          format: double
      title: Reservation
      additionalProperties: false
      description: Reservation is what the watchlist's intervals cost, and whether they are kept.
    changewatch.v1.RevokeRequest:
      type: object
      properties:
        name:
          type: string
          title: name
          description: Of the token, or of the vantage point.
      title: RevokeRequest
      additionalProperties: false
    changewatch.v1.Role:
      type: string
      title: Role
      enum:
        - ROLE_UNSPECIFIED
        - ROLE_READ
        - ROLE_ADMIN
        - ROLE_JOIN
        - ROLE_OPERATOR
    changewatch.v1.Round:
      type: object
      properties:
        number:
          type: integer
          title: number
        began_at:
          title: began_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        closed_at:
          title: closed_at
          description: Unset while it goes on.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        paths:
          type:
            - integer
            - "null"
          title: paths
          description: |-
            How many paths it moved, of those that pass the request's filter. Set by GetEvent with effect, and by ListEvents
             with a filter or min_paths, for the rounds in its span of time.
        locality:
          title: locality
          $ref: '#/components/schemas/changewatch.v1.Locality'
        effect:
          title: effect
          description: What it did to them, without who was hit. Set by GetEvent with effect, for the latest 10 rounds of a flap.
          $ref: '#/components/schemas/changewatch.v1.Effect'
        cause:
          title: cause
          description: Where this round was. A later round does not change it.
          $ref: '#/components/schemas/changewatch.v1.Cause'
        presence:
          oneOf:
            - $ref: '#/components/schemas/changewatch.v1.Presence'
            - type: "null"
          title: presence
          description: Set by ListEvents with hop or or_at_asn, if this round may have been there.
        repair_unseen:
          type: boolean
          title: repair_unseen
          description: As in Event.
      title: Round
      additionalProperties: false
      description: Round is one time that an event happened.
    changewatch.v1.Route:
      type: object
      properties:
        hops:
          type: array
          items:
            type: string
          title: hops
          description: hops[i] answered TTL i+1. "*" is a hop that did not answer.
        stop:
          title: stop
          $ref: '#/components/schemas/changewatch.v1.Stop'
        icmp_code:
          type: integer
          title: icmp_code
        measured_at:
          title: measured_at
          description: Unset on a predicted route.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        details:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Hop'
          title: details
          description: Empty, or one for each hop.
        mixed:
          type: boolean
          title: mixed
          description: The route changed during the trace, so no packet may have taken all of it.
        predicted:
          type: boolean
          title: predicted
          description: 'Nobody traced this route at the time in question: it is put together from other paths'' detours, or is an older trace.'
        hop_refs:
          type: array
          items:
            type: integer
          title: hop_refs
          description: 'Stands in for hops in a compact page: indexes into ListPathsResponse.hop_table.'
        choices:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Choice'
          title: choices
          description: |-
            On a predicted route: the TTLs at which a balancer picks among equal-cost hops, in order.
             On a path's latest measured route: the silent TTLs at which other paths have a reply between the same hops.
        last_traced_at:
          title: last_traced_at
          description: 'On an event''s predicted old route that is the path''s own last trace: when that was. The path may have left it before the event.'
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Route
      additionalProperties: false
      description: Route is the hops that one path's flow crosses.
    changewatch.v1.RouterMessage:
      type: object
      properties:
        at:
          title: at
          description: When a server heard it.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        feed:
          type: string
          title: feed
          description: '"syslog" or "bmp".'
        router:
          type: string
          title: router
          description: Its name in the inventory, or else what it calls itself, or else its address.
        text:
          type: string
          title: text
      title: RouterMessage
      additionalProperties: false
      description: RouterMessage is what a router said, by syslog or BMP. No probe vouches for it.
    changewatch.v1.Server:
      type: object
      properties:
        address:
          type: string
          title: address
        leaving:
          type: boolean
          title: leaving
          description: It was removed, and its shards are moving to the others.
        reachable:
          type: boolean
          title: reachable
        version:
          type: string
          title: version
        caught_up:
          type: boolean
          title: caught_up
          description: It has caught up with every group that it holds.
        started_at:
          title: started_at
          description: When its process began, by its own clock.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        latest_cluster_version:
          type: integer
          title: latest_cluster_version
          description: The latest cluster version that its release can follow.
      title: Server
      additionalProperties: false
    changewatch.v1.SetInventoryRequest:
      type: object
      properties:
        interfaces:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Interface'
          title: interfaces
      title: SetInventoryRequest
      additionalProperties: false
      description: Replaces the names of hops.
    changewatch.v1.SetNetworksRequest:
      type: object
      properties:
        networks:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Network'
          title: networks
      title: SetNetworksRequest
      additionalProperties: false
      description: Replaces the table. Unless it is empty, one of the networks must be the operator's own.
    changewatch.v1.SetOriginsRequest:
      type: object
      properties:
        origins:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Origin'
          title: origins
      title: SetOriginsRequest
      additionalProperties: false
      description: Replaces the prefix-to-AS table.
    changewatch.v1.SetPausedRequest:
      type: object
      properties:
        paused:
          type: boolean
          title: paused
        vantage_points:
          type: array
          items:
            type: string
          title: vantage_points
          description: If both are empty, the whole cluster.
        vantage_point_labels:
          type: object
          title: vantage_point_labels
          additionalProperties:
            type: string
            title: value
          description: Also those that have these labels now. It is an error if none has.
      title: SetPausedRequest
      additionalProperties: false
    changewatch.v1.SetPausedRequest.VantagePointLabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: VantagePointLabelsEntry
      additionalProperties: false
    changewatch.v1.SetShardsRequest:
      type: object
      properties:
        shards:
          type: integer
          title: shards
      title: SetShardsRequest
      additionalProperties: false
      description: |-
        Adds shards until there are so many. New vantage points go to those that have fewest, and the others stay where they are.
         It is refused while a server is down, and if there are more already.
    changewatch.v1.SetTopologyRequest:
      type: object
      properties:
        topology:
          title: topology
          description: Unset to clear it. A link that the one before had, and this one lacks, has failed.
          $ref: '#/components/schemas/changewatch.v1.Topology'
        fresh_for:
          title: fresh_for
          description: 'It is set aside if no other comes within this time: from 10 s to a year, and an hour by default.'
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: SetTopologyRequest
      additionalProperties: false
    changewatch.v1.SetVantagePointsRequest:
      type: object
      properties:
        names:
          type: array
          items:
            type: string
          title: names
          description: If empty, budget becomes the default for vantage points that have none of their own.
        budget:
          type:
            - integer
            - "null"
          title: budget
        labels:
          type: object
          title: labels
          additionalProperties:
            type: string
            title: value
          description: An empty value removes the label.
      title: SetVantagePointsRequest
      additionalProperties: false
      description: Adds the vantage points that are new. What is unset stays as it is.
    changewatch.v1.SetVantagePointsRequest.LabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: LabelsEntry
      additionalProperties: false
    changewatch.v1.SetWatchlistRequest:
      type: object
      properties:
        rows:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.WatchlistRow'
          title: rows
          description: 1,000 at most.
      title: SetWatchlistRequest
      additionalProperties: false
      description: Replaces the watchlist. It is refused if the intervals would take over 30% of any vantage point's budget.
    changewatch.v1.SetWindowRequest:
      type: object
      properties:
        window:
          title: window
          description: Its start is now if unset, but a window that is running keeps its own.
          $ref: '#/components/schemas/changewatch.v1.Window'
        length:
          title: length
          description: In place of window.end. It counts from window.start, or from now if that is unset.
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: SetWindowRequest
      additionalProperties: false
      description: Replaces a window of the same name, unless that has ended.
    changewatch.v1.Shard:
      type: object
      properties:
        index:
          type: integer
          title: index
        leader:
          type: string
          title: leader
          description: Servers' addresses. The leader is empty if there is none.
        replicas:
          type: array
          items:
            type: string
          title: replicas
          description: The servers that vote in it now.
        available:
          type: boolean
          title: available
          description: The counts below are set only if it is available.
        vantage_points:
          type: integer
          title: vantage_points
        paths:
          type:
            - integer
            - string
          title: paths
          format: int64
        work:
          type:
            - integer
            - string
          title: work
          format: int64
          description: Units of index and planning work since the present leader took over.
        lost:
          type: boolean
          title: lost
          description: It has lost all or most of its copies, and is refused until a good one is back or the loss is accepted.
        loss_accepted_at:
          title: loss_accepted_at
          description: When a loss was last accepted. Answers about earlier times may lack its vantage points' paths.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Shard
      additionalProperties: false
    changewatch.v1.Share:
      type: object
      properties:
        name:
          type: string
          title: name
        paths:
          type: integer
          title: paths
        weight:
          type: number
          title: weight
          format: double
          description: The sum of those paths' destinations' weights, which are 1 unless a list says otherwise.
      title: Share
      additionalProperties: false
      description: Share is a number of reported paths that have something in common. Shares are ranked by weight.
    changewatch.v1.Side:
      type: string
      title: Side
      enum:
        - SIDE_UNSPECIFIED
        - SIDE_INSIDE
        - SIDE_BORDER
        - SIDE_BEYOND
        - SIDE_UNKNOWN
    changewatch.v1.Slowdown:
      type: object
      properties:
        paths:
          type: integer
          title: paths
          description: An estimate, unless every path that arrives was timed.
        rtt_before_ms:
          type: number
          title: rtt_before_ms
          format: double
          description: The median before, and that plus the median change.
        rtt_after_ms:
          type: number
          title: rtt_after_ms
          format: double
        minutes_apart:
          type: integer
          title: minutes_apart
          description: |-
            The median time between the two measurements, to the nearest minute. Unless it is zero, the old route may have slowed within it,
             so that the move made nothing worse.
      title: Slowdown
      additionalProperties: false
      description: Slowdown is the paths that still arrive, but whose round trip grew by a fifth, and by 5 ms.
    changewatch.v1.Staleness:
      type: string
      title: Staleness
      enum:
        - STALENESS_UNSPECIFIED
        - STALENESS_VANTAGE_POINT_UNHEARD
        - STALENESS_DOUBTED
        - STALENESS_SUSPECTED
        - STALENESS_PAST
        - STALENESS_NO_ROUTE
        - STALENESS_OUT_OF_TOUCH
        - STALENESS_PAUSED
        - STALENESS_EXCLUDED
        - STALENESS_VANTAGE_POINT_IDLE
        - STALENESS_JUST_RESUMED
        - STALENESS_CUT_OFF
      description: Staleness says why a route may no longer be the one that packets take.
    changewatch.v1.Standing:
      type: object
      properties:
        event_id:
          type:
            - integer
            - string
          title: event_id
          format: int64
        state:
          title: state
          $ref: '#/components/schemas/changewatch.v1.PathState'
        crossed:
          type: array
          items:
            type: string
          title: crossed
          description: The event's leads that the path crossed.
      title: Standing
      additionalProperties: false
      description: Standing is a path's place in one event.
    changewatch.v1.Stop:
      type: string
      title: Stop
      enum:
        - STOP_UNSPECIFIED
        - STOP_GAP
        - STOP_REACHED
        - STOP_UNREACHABLE
        - STOP_LOOP
        - STOP_DARK
        - STOP_TOO_LONG
      description: Stop says why a route ends where it does.
    changewatch.v1.Suspect:
      type: object
      properties:
        address:
          type: string
          title: address
        asn:
          type: integer
          title: asn
        name:
          type: string
          title: name
          description: From the inventory.
        router_only:
          type: boolean
          title: router_only
          description: 'Of a cause''s end: the address only stands for its router, and is not that of a port at fault. The name then has no port.'
      title: Suspect
      additionalProperties: false
    changewatch.v1.SyncDestinationsRequest:
      type: object
      properties:
        routes:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Origin'
          title: routes
          description: The table, or else bmp for what routers have sent to the servers.
        bmp:
          type: boolean
          title: bmp
        traffic:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Traffic'
          title: traffic
          description: If empty, weights stay as they are.
        max_prefixes:
          type: integer
          title: max_prefixes
          description: The most prefixes to track. If zero, as many as last time, or 250,000.
        keep:
          title: keep
          description: How long a prefix is tracked after it has left the table, since that may be an outage. A day if unset.
          $ref: '#/components/schemas/google.protobuf.Duration'
        dry_run:
          type: boolean
          title: dry_run
          description: Only say what would change.
        allow_shrink:
          type: boolean
          title: allow_shrink
          description: Take a table that has lost over a fifth of its IPv4 or IPv6 prefixes since the last sync.
      title: SyncDestinationsRequest
      additionalProperties: false
      description: Brings the destinations and origins in line with a BGP table. One that fails may be partly done, and the next finishes it.
    changewatch.v1.SyncDestinationsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        in_table:
          type: integer
          title: in_table
        tracked:
          type: integer
          title: tracked
          description: Those that syncs now track, and how many of them have left the table.
        withdrawn:
          type: integer
          title: withdrawn
        added:
          type: integer
          title: added
        removed:
          type: integer
          title: removed
        moved:
          type: integer
          title: moved
          description: They got another address, or other labels.
        relabelled:
          type: integer
          title: relabelled
        on_trial:
          type: integer
          title: on_trial
          description: Their address is silent, and another is being tried beside it.
        over_cap:
          type: integer
          title: over_cap
          description: 'These are not tracked: for the cap; for a destination that was added by hand; or since every address is excluded or in a more specific prefix.'
        by_hand:
          type: integer
          title: by_hand
        no_address:
          type: integer
          title: no_address
        unfit:
          type: integer
          title: unfit
          description: Nor are those that are private, or longer than /24 or /48.
        origins_changed:
          type: integer
          title: origins_changed
        first_added:
          type: array
          items:
            type: string
          title: first_added
          description: The first 10 destinations that are added, and removed, as an address with its prefix's length.
        first_removed:
          type: array
          items:
            type: string
          title: first_removed
        warnings:
          type: array
          items:
            type: string
          title: warnings
      title: SyncDestinationsResponse
      additionalProperties: false
      description: The counts are of prefixes.
    changewatch.v1.Tally:
      type: object
      properties:
        total:
          type: integer
          title: total
          description: The sum of states.
        states:
          type: object
          title: states
          additionalProperties:
            type: integer
            title: value
          description: By the lower-case name of the state, such as "inferred_changed".
        reported:
          type: integer
          title: reported
          description: Changed and inferred_changed together.
        missing:
          type: integer
          title: missing
          description: |-
            An estimate of the affected paths that have not been found yet. It goes by the places where the event is known,
             so it is often too low. The audit gives a bound.
        completeness:
          type: number
          title: completeness
          format: double
          description: |-
            The share of its paths that the event vouches for having found, among its candidates: reported / (reported + audit.missing_at_most).
             It is 0 without an audit. Only a round that closed before releases had audits gives reported / (reported + missing).
        vantage_points:
          type: integer
          title: vantage_points
          description: How many vantage points have a reported path.
        pending_since:
          title: pending_since
          description: When the oldest pending path became so.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        shards_behind:
          type: integer
          title: shards_behind
          description: How many shards have yet to take in the event as it now stands. While any has, missing allows for their paths.
        shards_lost:
          type: integer
          title: shards_lost
          description: How many shards may have lost some of the round's paths, by an accepted loss or a salvage. It then has no audit.
        audit:
          title: audit
          description: 'Absent if the event cannot tell how complete it is: in its first seconds, while a shard is behind, under a filter, or as background.'
          $ref: '#/components/schemas/changewatch.v1.Audit'
      title: Tally
      additionalProperties: false
      description: Tally counts the paths that intersect an event or a zone.
    changewatch.v1.Tally.StatesEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: integer
          title: value
      title: StatesEntry
      additionalProperties: false
    changewatch.v1.Token:
      type: object
      properties:
        name:
          type: string
          title: name
        role:
          title: role
          $ref: '#/components/schemas/changewatch.v1.Role'
        created_at:
          title: created_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        expires_at:
          title: expires_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        revoked_at:
          title: revoked_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        vantage_points:
          type: array
          items:
            type: string
          title: vantage_points
      title: Token
      additionalProperties: false
    changewatch.v1.Toll:
      type: object
      properties:
        name:
          type: string
          title: name
        events:
          type: integer
          title: events
        flaps:
          type: integer
          title: flaps
          description: Their rounds after the first.
        rerouted_minutes:
          type: number
          title: rerouted_minutes
          format: double
          description: The time in which at least one path was on another route, and in which at least one was refused, looping or dark.
        dark_minutes:
          type: number
          title: dark_minutes
          format: double
        rerouted_path_minutes:
          type: number
          title: rerouted_path_minutes
          format: double
          description: The same, added up over the paths. The unknown ones had moved, but nothing shows where to.
        dark_path_minutes:
          type: number
          title: dark_path_minutes
          format: double
        unknown_path_minutes:
          type: number
          title: unknown_path_minutes
          format: double
        most_paths:
          type: integer
          title: most_paths
          description: The most paths that one round moved, and its event.
        largest_event_id:
          type:
            - integer
            - string
          title: largest_event_id
          format: int64
        not_undone:
          type: integer
          title: not_undone
          description: Rounds that ended without being undone. They count only until then.
        unsure:
          type: integer
          title: unsure
          description: Rounds whose place is a guess. It is zero for a label.
        rerouted_series:
          type: array
          items:
            type: number
            format: float
          title: rerouted_series
          description: Path-minutes in each step of the span.
        dark_series:
          type: array
          items:
            type: number
            format: float
          title: dark_series
        estimated:
          type: boolean
          title: estimated
          description: Some paths were not traced in every stage, and are taken to have fared like those that were.
      title: Toll
      additionalProperties: false
      description: Toll is what the events of one link, neighbour or label did in a span of time.
    changewatch.v1.Topology:
      type: object
      properties:
        routers:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.TopologyRouter'
          title: routers
        links:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.TopologyLink'
          title: links
          description: Those that both routers confirm. A LAN has one for each pair of its routers.
        areas:
          type: array
          items:
            type: string
          title: areas
          description: The OSPF areas that it was read from, if known. It is refused if it names some, and lacks one that the one before named.
      title: Topology
      additionalProperties: false
      description: 'Topology is the operator''s own network, as OSPF or IS-IS has it: 5,000 routers and 20,000 links at most.'
    changewatch.v1.TopologyEnd:
      type: object
      properties:
        router:
          type: string
          title: router
          description: Its router's id.
        address:
          type: string
          title: address
          description: Empty if it is not known.
        metric:
          type: integer
          title: metric
          description: That of leaving by it.
      title: TopologyEnd
      additionalProperties: false
    changewatch.v1.TopologyLane:
      type: object
      properties:
        area:
          type: string
          title: area
          description: '"L1", "L2", or an OSPF area such as "0.0.0.0". One that may have only a default route out ends in " stub".'
        ipv6:
          type: boolean
          title: ipv6
          description: It is in IPv6's own topology. If no link is, IPv6 goes by the standard one.
        a_metric:
          type: integer
          title: a_metric
          description: Those of leaving by each end.
        b_metric:
          type: integer
          title: b_metric
      title: TopologyLane
      additionalProperties: false
      description: TopologyLane is a link's place in one area or level.
    changewatch.v1.TopologyLink:
      type: object
      properties:
        a:
          title: a
          $ref: '#/components/schemas/changewatch.v1.TopologyEnd'
        b:
          title: b
          $ref: '#/components/schemas/changewatch.v1.TopologyEnd'
        lanes:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.TopologyLane'
          title: lanes
          description: Up to eight. With none, it serves every area and both IP versions, by its ends' metrics.
      title: TopologyLink
      additionalProperties: false
    changewatch.v1.TopologyRouter:
      type: object
      properties:
        id:
          type: string
          title: id
          description: Its router ID or system ID.
        name:
          type: string
          title: name
          description: Its hostname. A router is matched with the inventory's by an address, or else by this.
        addresses:
          type: array
          items:
            type: string
          title: addresses
          description: Up to eight that are on none of its links.
        no_transit:
          type: boolean
          title: no_transit
          description: No path may cross it, as with IS-IS's overload bit.
        area:
          type: string
          title: area
          description: The OSPF area that has its addresses. Empty if it may be any in which it has links.
        no_ipv6_transit:
          type: boolean
          title: no_ipv6_transit
          description: The same as no_transit, for IPv6's own topology.
      title: TopologyRouter
      additionalProperties: false
    changewatch.v1.TraceRequest:
      type: object
      properties:
        vantage_point:
          type: string
          title: vantage_point
        destination:
          type: string
          title: destination
        packets:
          title: packets
          description: In place of the path's own. The route is then not stored.
          $ref: '#/components/schemas/changewatch.v1.Packets'
        flow:
          type: integer
          title: flow
          description: |-
            From 1 to 64: another source port and IPv6 flow label, so that balancers may pick other branches. Ask for each in turn to see them all.
             The route is not stored. It needs UDP or TCP, and takes TCP if no packets are given.
      title: TraceRequest
      additionalProperties: false
    changewatch.v1.TrackedDestination:
      type: object
      properties:
        address:
          type: string
          title: address
        prefix:
          type: string
          title: prefix
          description: The prefix that it stands for, if any.
        asn:
          type: integer
          title: asn
        labels:
          type: object
          title: labels
          additionalProperties:
            type: string
            title: value
        vantage_points:
          type: integer
          title: vantage_points
          description: How many track it. With none, it waits for the first.
        answers:
          type:
            - boolean
            - "null"
          title: answers
          description: Whether its route ends at it, going by two vantage points in each shard. Unset until one has a route.
        excluded:
          type: boolean
          title: excluded
      title: TrackedDestination
      additionalProperties: false
    changewatch.v1.TrackedDestination.LabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: LabelsEntry
      additionalProperties: false
    changewatch.v1.Traffic:
      type: object
      properties:
        prefix:
          type: string
          title: prefix
        amount:
          type: number
          title: amount
          format: double
      title: Traffic
      additionalProperties: false
      description: Traffic is how much goes to a prefix or an address, in any one unit.
    changewatch.v1.UpdateDestinationsRequest:
      type: object
      properties:
        vantage_points:
          type: array
          items:
            type: string
          title: vantage_points
          description: |-
            If empty, every vantage point there is, and the common list. A new vantage point starts with
             that list, unless an import or this call names it first.
        add:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Destination'
          title: add
        remove:
          type: array
          items:
            type: string
          title: remove
          description: Addresses, or prefixes as they were added.
      title: UpdateDestinationsRequest
      additionalProperties: false
    changewatch.v1.UpdateExclusionsRequest:
      type: object
      properties:
        add:
          type: array
          items:
            type: string
          title: add
        remove:
          type: array
          items:
            type: string
          title: remove
      title: UpdateExclusionsRequest
      additionalProperties: false
      description: |-
        Prefixes in CIDR form, or addresses. No probe is sent to an excluded destination from a prober's next sync on,
         about 0.2 s later. One that is cut off from the servers stops all probing within 8 s.
    changewatch.v1.VantagePoint:
      type: object
      properties:
        name:
          type: string
          title: name
        shard:
          type: integer
          title: shard
        budget:
          type: integer
          title: budget
          description: Probes a second.
        paused:
          type: boolean
          title: paused
        labels:
          type: object
          title: labels
          additionalProperties:
            type: string
            title: value
        online:
          type: boolean
          title: online
          description: It was heard in the last 9 seconds.
        heard_at:
          title: heard_at
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        result_at:
          title: result_at
          description: When it last delivered a result. One that is online and delivers nothing is in trouble.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        paths:
          type: integer
          title: paths
        unrouted_paths:
          type: integer
          title: unrouted_paths
        probes:
          type:
            - integer
            - string
          title: probes
          format: int64
          description: Packets sent by its present prober.
        problem:
          type: string
          title: problem
          description: What is wrong with it, if anything.
        probes_by_purpose:
          type: object
          title: probes_by_purpose
          additionalProperties:
            type:
              - integer
              - string
            title: value
            format: int64
          description: Splits probes by why they were sent, such as "watch" or "triage".
        version:
          type: string
          title: version
          description: Its prober's release, and the addresses that it probes from. They are empty if it has not called its shard's present leader, or is too old to say.
        sources:
          type: array
          items:
            type: string
          title: sources
        packets:
          type: string
          title: packets
          description: Its prober's own protocol and port, such as "tcp port 443". It is empty as those are.
        budget_shared_by:
          type: integer
          title: budget_shared_by
          description: How many probers of its host divide one budget, of which budget is this one's part. Zero if it has its own.
      title: VantagePoint
      additionalProperties: false
    changewatch.v1.VantagePoint.LabelsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: LabelsEntry
      additionalProperties: false
    changewatch.v1.VantagePoint.ProbesByPurposeEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type:
            - integer
            - string
          title: value
          format: int64
      title: ProbesByPurposeEntry
      additionalProperties: false
    changewatch.v1.WatchEventsRequest:
      type: object
      properties:
        cursor:
          type: string
          title: cursor
          description: From the last response that was handled. If empty, the watch starts with the events that are open.
        effects:
          type: boolean
          title: effects
          description: Fill in each event's effect and headline.
        no_background:
          type: boolean
          title: no_background
          description: Leave out background events.
      title: WatchEventsRequest
      additionalProperties: false
    changewatch.v1.WatchEventsResponse:
      type: object
      properties:
        as_of:
          title: as_of
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        events:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Event'
          title: events
          description: |-
            Events that opened or closed, or whose counts changed. One whose later round was merged comes twice:
             as merged, and then as its round before, which still stands.
        cursor:
          type: string
          title: cursor
      title: WatchEventsResponse
      additionalProperties: false
      description: One comes at least each second, so that silence means a broken connection.
    changewatch.v1.Watched:
      type: object
      properties:
        since:
          title: since
          description: The span that the answer is about. It never ends in the future.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        paths:
          type:
            - integer
            - string
          title: paths
          format: int64
          description: The paths that the answer is about.
        share:
          type: number
          title: share
          format: double
          description: |-
            The least part of the span for which the average one of them was watched. It is 1 only if there are paths and no gaps.
             A path is watched while its vantage point probes and it waits for its turn, which is enough to find a change of many paths.
        gaps:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Gap'
          title: gaps
          description: The 20 that cost most, oldest first. Gaps of different reasons may overlap.
        more_gaps:
          type: integer
          title: more_gaps
          description: How many more there are.
        stand_in:
          type:
            - string
            - "null"
          title: stand_in
          description: The target of a listed prefix that answers for the filter's addresses, wherever they are not probed themselves.
        checks:
          title: checks
          description: How many of them had that turn. Unset if there are none, or a server of an earlier release was asked.
          $ref: '#/components/schemas/changewatch.v1.Checks'
        exposures:
          type: array
          items:
            $ref: '#/components/schemas/changewatch.v1.Exposure'
          title: exposures
          description: |-
            Of the latest 20 rounds in the span, those to which some of the paths were exposed, newest first.
             Set for one event, and for events or a summary with a filter on destinations.
      title: Watched
      additionalProperties: false
      description: Watched says how much of a span of time some paths were watched for. An answer that finds nothing says nothing of the rest.
    changewatch.v1.WatchlistRow:
      type: object
      properties:
        destinations:
          type: string
          title: destinations
          description: A label, such as "customer=acme", or an address or prefix.
        interval:
          title: interval
          description: Each of their paths is traced within this time, whatever else goes on. It is from 10 seconds to an hour. A row needs this, packets or both.
          $ref: '#/components/schemas/google.protobuf.Duration'
        packets:
          title: packets
          $ref: '#/components/schemas/changewatch.v1.Packets'
        paths:
          type:
            - integer
            - string
          title: paths
          format: int64
          description: 'The server sets this: how many paths the row is about, less those to excluded destinations.'
      title: WatchlistRow
      additionalProperties: false
      description: WatchlistRow says how some destinations are probed. Of several rows about one destination, the shortest interval counts, and the first packets.
    changewatch.v1.Window:
      type: object
      properties:
        name:
          type: string
          title: name
        start:
          title: start
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        end:
          title: end
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        hops:
          type: array
          items:
            type: string
          title: hops
          description: Addresses, prefixes, or routers of the inventory. A private one needs vantage_points.
        asns:
          type: array
          items:
            type: integer
          title: asns
        vantage_points:
          type: array
          items:
            type: string
          title: vantage_points
        event_ids:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: event_ids
          description: The server sets the rest. These are the events that it has covered.
        aftermath:
          title: aftermath
          description: Set soon after the end.
          $ref: '#/components/schemas/changewatch.v1.Aftermath'
        allow_unreachable:
          type: boolean
          title: allow_unreachable
          description: The work is expected to cut paths off. Otherwise a rule about unreachable paths fires even in the window.
      title: Window
      additionalProperties: false
      description: |-
        Window is planned maintenance. It covers the events that begin during it and that its hops or ASes explain (docs/alerts.md),
         or that move paths at its vantage points alone. They are measured, and page only if they outlast it or cut paths off.
    changewatch.v1.Zone:
      type: object
      properties:
        branch:
          type: string
          title: branch
          description: The last hop shared before the stretch; empty for the vantage point itself.
        join:
          type: string
          title: join
          description: The first hop shared after it; empty if the routes do not meet again.
        old_hops:
          type: array
          items:
            type: string
          title: old_hops
        new_hops:
          type: array
          items:
            type: string
          title: new_hops
        old_offset:
          type: integer
          title: old_offset
          description: How many hops come before the stretch on each route.
        new_offset:
          type: integer
          title: new_offset
      title: Zone
      additionalProperties: false
      description: Zone is one stretch in which a new route departs from an old one.
    connect-protocol-version:
      type: integer
      const: 1
    connect-timeout-header:
      type: integer
      description: In milliseconds.
    connect.error:
      type: object
      properties:
        code:
          type: string
          examples:
            - not_found
          enum:
            - canceled
            - unknown
            - invalid_argument
            - deadline_exceeded
            - not_found
            - already_exists
            - permission_denied
            - resource_exhausted
            - failed_precondition
            - aborted
            - out_of_range
            - unimplemented
            - internal
            - unavailable
            - data_loss
            - unauthenticated
          description: The status code, which should be an enum value of [google.rpc.Code][google.rpc.Code].
        message:
          type: string
          description: A developer-facing error message, which should be in English. Any user-facing error message should be localized and sent in the [google.rpc.Status.details][google.rpc.Status.details] field, or localized by the client.
        details:
          type: array
          items:
            $ref: '#/components/schemas/connect.error_details.Any'
          description: A list of messages that carry the error details. There is no limit on the number of messages.
      title: Connect Error
      additionalProperties: true
      description: 'Error type returned by Connect: https://connectrpc.com/docs/go/errors/#http-representation'
    connect.error_details.Any:
      type: object
      properties:
        type:
          type: string
          description: 'A URL that acts as a globally unique identifier for the type of the serialized message. For example: `type.googleapis.com/google.rpc.ErrorInfo`. This is used to determine the schema of the data in the `value` field and is the discriminator for the `debug` field.'
        value:
          type: string
          format: binary
          description: The Protobuf message, serialized as bytes and base64-encoded. The specific message type is identified by the `type` field.
        debug:
          oneOf:
            - type: object
              title: Any
              additionalProperties: true
              description: Detailed error information.
          discriminator:
            propertyName: type
          title: Debug
          description: Deserialized error detail payload. The 'type' field indicates the schema. This field is for easier debugging and should not be relied upon for application logic.
      additionalProperties: true
      description: Contains an arbitrary serialized message along with a @type that describes the type of the serialized message, with an additional debug field for ConnectRPC error details.
    google.protobuf.Duration:
      type: string
      pattern: ^-?[0-9]+(\.[0-9]{1,9})?s$
      description: A number of seconds followed by "s", such as "7200s" or "0.5s".
    google.protobuf.Timestamp:
      type: string
      examples:
        - "2023-01-15T01:30:15.01Z"
        - "2024-12-25T12:00:00Z"
      format: date-time
      description: |-
        A Timestamp represents a point in time independent of any time zone or local
         calendar, encoded as a count of seconds and fractions of seconds at
         nanosecond resolution. The count is relative to an epoch at UTC midnight on
         January 1, 1970, in the proleptic Gregorian calendar which extends the
         Gregorian calendar backwards to year one.

         All minutes are 60 seconds long. Leap seconds are "smeared" so that no leap
         second table is needed for interpretation, using a [24-hour linear
         smear](https://developers.google.com/time/smear).

         The range is from 0001-01-01T00:00:00Z to 9999-12-31T23:59:59.999999999Z. By
         restricting to that range, we ensure that we can convert to and from [RFC
         3339](https://www.ietf.org/rfc/rfc3339.txt) date strings.

         # Examples

         Example 1: Compute Timestamp from POSIX `time()`.

             Timestamp timestamp;
             timestamp.set_seconds(time(NULL));
             timestamp.set_nanos(0);

         Example 2: Compute Timestamp from POSIX `gettimeofday()`.

             struct timeval tv;
             gettimeofday(&tv, NULL);

             Timestamp timestamp;
             timestamp.set_seconds(tv.tv_sec);
             timestamp.set_nanos(tv.tv_usec * 1000);

         Example 3: Compute Timestamp from Win32 `GetSystemTimeAsFileTime()`.

             FILETIME ft;
             GetSystemTimeAsFileTime(&ft);
             UINT64 ticks = (((UINT64)ft.dwHighDateTime) << 32) | ft.dwLowDateTime;

             // A Windows tick is 100 nanoseconds. Windows epoch 1601-01-01T00:00:00Z
             // is 11644473600 seconds before Unix epoch 1970-01-01T00:00:00Z.
             Timestamp timestamp;
             timestamp.set_seconds((INT64) ((ticks / 10000000) - 11644473600LL));
             timestamp.set_nanos((INT32) ((ticks % 10000000) * 100));

         Example 4: Compute Timestamp from Java `System.currentTimeMillis()`.

             long millis = System.currentTimeMillis();

             Timestamp timestamp = Timestamp.newBuilder().setSeconds(millis / 1000)
                 .setNanos((int) ((millis % 1000) * 1000000)).build();

         Example 5: Compute Timestamp from Java `Instant.now()`.

             Instant now = Instant.now();

             Timestamp timestamp =
                 Timestamp.newBuilder().setSeconds(now.getEpochSecond())
                     .setNanos(now.getNano()).build();

         Example 6: Compute Timestamp from current time in Python.

             timestamp = Timestamp()
             timestamp.GetCurrentTime()

         # JSON Mapping

         In JSON format, the Timestamp type is encoded as a string in the
         [RFC 3339](https://www.ietf.org/rfc/rfc3339.txt) format. That is, the
         format is "{year}-{month}-{day}T{hour}:{min}:{sec}[.{frac_sec}]Z"
         where {year} is always expressed using four digits while {month}, {day},
         {hour}, {min}, and {sec} are zero-padded to two digits each. The fractional
         seconds, which can go up to 9 digits (i.e. up to 1 nanosecond resolution),
         are optional. The "Z" suffix indicates the timezone ("UTC"); the timezone
         is required. A ProtoJSON serializer should always use UTC (as indicated by
         "Z") when printing the Timestamp type and a ProtoJSON parser should be
         able to accept both UTC and other timezones (as indicated by an offset).

         For example, "2017-01-15T01:30:15.01Z" encodes 15.01 seconds past
         01:30 UTC on January 15, 2017.

         In JavaScript, one can convert a Date object to this format using the
         standard
         [toISOString()](https://developer.mozilla.org/en-US/docs/Web/JavaScript/Reference/Global_Objects/Date/toISOString)
         method. In Python, a standard `datetime.datetime` object can be converted
         to this format using
         [`strftime`](https://docs.python.org/2/library/time.html#time.strftime) with
         the time format spec '%Y-%m-%dT%H:%M:%S.%fZ'. Likewise, in Java, one can use
         the Joda Time's [`ISODateTimeFormat.dateTime()`](
         http://joda-time.sourceforge.net/apidocs/org/joda/time/format/ISODateTimeFormat.html#dateTime()
         ) to obtain a formatter capable of generating timestamps in this format.
  securitySchemes:
    token:
      type: http
      scheme: bearer
paths:
  /events:
    get:
      operationId: Changewatch_Events
      summary: WatchEvents as JSON lines
      parameters:
        - name: cursor
          in: query
          schema:
            type: string
        - name: effects
          in: query
          schema:
            type: boolean
        - name: no_background
          in: query
          schema:
            type: boolean
      responses:
        "200":
          description: Each line is a changewatch.v1.WatchEventsResponse. The last may hold only an error.
          content:
            application/x-ndjson:
              schema:
                type: string
  /paths:
    get:
      operationId: Changewatch_Paths
      summary: StreamPaths as JSON lines. The query names any fields of a changewatch.v1.ListPathsRequest.
      parameters:
        - name: event_id
          in: query
          schema:
            type: integer
        - name: routes
          in: query
          schema:
            type: boolean
        - name: page_token
          in: query
          schema:
            type: string
      responses:
        "200":
          description: Each line is a changewatch.v1.ListPathsResponse. The last has an empty next_page_token, or holds only an error.
          content:
            application/x-ndjson:
              schema:
                type: string
  /membership:
    get:
      operationId: Changewatch_Membership
      summary: FollowMembership as JSON lines. The query names any fields of a changewatch.v1.MembershipRequest.
      parameters:
        - name: event_id
          in: query
          schema:
            type: integer
        - name: cursor
          in: query
          schema:
            type: string
      responses:
        "200":
          description: Each line is a changewatch.v1.MembershipUpdate. The last may hold only an error.
          content:
            application/x-ndjson:
              schema:
                type: string
  /changewatch.v1.Access/CreateToken:
    post:
      tags:
        - Access
      summary: CreateToken
      operationId: Access_CreateToken
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.CreateTokenRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.CreateTokenResponse'
  /changewatch.v1.Access/ListCredentials:
    post:
      tags:
        - Access
      summary: ListCredentials
      operationId: Access_ListCredentials
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListCredentialsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListCredentialsResponse'
  /changewatch.v1.Access/RevokeProber:
    post:
      tags:
        - Access
      summary: RevokeProber
      description: RevokeProber shuts a vantage point's prober out, until it enrols with a join token that is made later and names it.
      operationId: Access_RevokeProber
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.RevokeRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Access/RevokeToken:
    post:
      tags:
        - Access
      summary: RevokeToken
      operationId: Access_RevokeToken
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.RevokeRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/AcceptLoss:
    post:
      tags:
        - Changewatch
      summary: AcceptLoss
      operationId: Changewatch_AcceptLoss
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.AcceptLossRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/AddServer:
    post:
      tags:
        - Changewatch
      summary: AddServer
      operationId: Changewatch_AddServer
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.AddServerRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/Backup: {}
  /changewatch.v1.Changewatch/CountPaths:
    post:
      tags:
        - Changewatch
      summary: CountPaths
      operationId: Changewatch_CountPaths
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListPathsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.CountPathsResponse'
  /changewatch.v1.Changewatch/DescribeEvent:
    post:
      tags:
        - Changewatch
      summary: DescribeEvent
      operationId: Changewatch_DescribeEvent
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.DescribeEventRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Description'
  /changewatch.v1.Changewatch/DiffRoutes:
    post:
      tags:
        - Changewatch
      summary: DiffRoutes
      operationId: Changewatch_DiffRoutes
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.DiffRoutesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.DiffRoutesResponse'
  /changewatch.v1.Changewatch/EndWindow:
    post:
      tags:
        - Changewatch
      summary: EndWindow
      operationId: Changewatch_EndWindow
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.EndWindowRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/ExplainPath:
    post:
      tags:
        - Changewatch
      summary: ExplainPath
      operationId: Changewatch_ExplainPath
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ExplainPathRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ExplainPathResponse'
  /changewatch.v1.Changewatch/FollowMembership: {}
  /changewatch.v1.Changewatch/GetEvent:
    post:
      tags:
        - Changewatch
      summary: GetEvent
      operationId: Changewatch_GetEvent
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.GetEventRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.GetEventResponse'
  /changewatch.v1.Changewatch/GetHistory:
    post:
      tags:
        - Changewatch
      summary: GetHistory
      operationId: Changewatch_GetHistory
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.GetHistoryRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.GetHistoryResponse'
  /changewatch.v1.Changewatch/GetImpact:
    post:
      tags:
        - Changewatch
      summary: GetImpact
      operationId: Changewatch_GetImpact
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.GetImpactRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.GetImpactResponse'
  /changewatch.v1.Changewatch/GetMembership:
    post:
      tags:
        - Changewatch
      summary: GetMembership
      description: GetMembership returns what changed since the cursor. FollowMembership goes on doing so, at least each second.
      operationId: Changewatch_GetMembership
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.MembershipRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.MembershipUpdate'
  /changewatch.v1.Changewatch/GetQuality:
    post:
      tags:
        - Changewatch
      summary: GetQuality
      operationId: Changewatch_GetQuality
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.GetQualityRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.GetQualityResponse'
  /changewatch.v1.Changewatch/GetReport:
    post:
      tags:
        - Changewatch
      summary: GetReport
      operationId: Changewatch_GetReport
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.DescribeEventRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Report'
  /changewatch.v1.Changewatch/GetRoute:
    post:
      tags:
        - Changewatch
      summary: GetRoute
      operationId: Changewatch_GetRoute
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.GetRouteRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.GetRouteResponse'
  /changewatch.v1.Changewatch/GetStatus:
    post:
      tags:
        - Changewatch
      summary: GetStatus
      operationId: Changewatch_GetStatus
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.GetStatusRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.GetStatusResponse'
  /changewatch.v1.Changewatch/GetSummary:
    post:
      tags:
        - Changewatch
      summary: GetSummary
      operationId: Changewatch_GetSummary
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.GetSummaryRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.GetSummaryResponse'
  /changewatch.v1.Changewatch/GetTopology:
    post:
      tags:
        - Changewatch
      summary: GetTopology
      operationId: Changewatch_GetTopology
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.GetTopologyRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.GetTopologyResponse'
  /changewatch.v1.Changewatch/Hint:
    post:
      tags:
        - Changewatch
      summary: Hint
      operationId: Changewatch_Hint
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.HintRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/Import:
    post:
      tags:
        - Changewatch
      summary: Import
      operationId: Changewatch_Import
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ImportRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ImportResponse'
  /changewatch.v1.Changewatch/ListAlerts:
    post:
      tags:
        - Changewatch
      summary: ListAlerts
      operationId: Changewatch_ListAlerts
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListAlertsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListAlertsResponse'
  /changewatch.v1.Changewatch/ListChanges:
    post:
      tags:
        - Changewatch
      summary: ListChanges
      operationId: Changewatch_ListChanges
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListChangesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListChangesResponse'
  /changewatch.v1.Changewatch/ListDestinations:
    post:
      tags:
        - Changewatch
      summary: ListDestinations
      operationId: Changewatch_ListDestinations
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListDestinationsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListDestinationsResponse'
  /changewatch.v1.Changewatch/ListEvents:
    post:
      tags:
        - Changewatch
      summary: ListEvents
      operationId: Changewatch_ListEvents
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListEventsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListEventsResponse'
  /changewatch.v1.Changewatch/ListExclusions:
    post:
      tags:
        - Changewatch
      summary: ListExclusions
      operationId: Changewatch_ListExclusions
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListExclusionsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListExclusionsResponse'
  /changewatch.v1.Changewatch/ListInventory:
    post:
      tags:
        - Changewatch
      summary: ListInventory
      operationId: Changewatch_ListInventory
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListInventoryRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListInventoryResponse'
  /changewatch.v1.Changewatch/ListNetworks:
    post:
      tags:
        - Changewatch
      summary: ListNetworks
      operationId: Changewatch_ListNetworks
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListNetworksRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListNetworksResponse'
  /changewatch.v1.Changewatch/ListPaths:
    post:
      tags:
        - Changewatch
      summary: ListPaths
      description: ListPaths returns one page, StreamPaths every page from page_token on, and CountPaths only their number.
      operationId: Changewatch_ListPaths
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListPathsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListPathsResponse'
  /changewatch.v1.Changewatch/ListUnreturned:
    post:
      tags:
        - Changewatch
      summary: ListUnreturned
      operationId: Changewatch_ListUnreturned
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListUnreturnedRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListPathsResponse'
  /changewatch.v1.Changewatch/ListVantagePoints:
    post:
      tags:
        - Changewatch
      summary: ListVantagePoints
      operationId: Changewatch_ListVantagePoints
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListVantagePointsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListVantagePointsResponse'
  /changewatch.v1.Changewatch/ListWatchlist:
    post:
      tags:
        - Changewatch
      summary: ListWatchlist
      operationId: Changewatch_ListWatchlist
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListWatchlistRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListWatchlistResponse'
  /changewatch.v1.Changewatch/ListWindows:
    post:
      tags:
        - Changewatch
      summary: ListWindows
      operationId: Changewatch_ListWindows
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.ListWindowsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.ListWindowsResponse'
  /changewatch.v1.Changewatch/RemoveServer:
    post:
      tags:
        - Changewatch
      summary: RemoveServer
      operationId: Changewatch_RemoveServer
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.RemoveServerRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/RemoveVantagePoints:
    post:
      tags:
        - Changewatch
      summary: RemoveVantagePoints
      operationId: Changewatch_RemoveVantagePoints
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.RemoveVantagePointsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/SetInventory:
    post:
      tags:
        - Changewatch
      summary: SetInventory
      operationId: Changewatch_SetInventory
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SetInventoryRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/SetNetworks:
    post:
      tags:
        - Changewatch
      summary: SetNetworks
      operationId: Changewatch_SetNetworks
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SetNetworksRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/SetOrigins:
    post:
      tags:
        - Changewatch
      summary: SetOrigins
      operationId: Changewatch_SetOrigins
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SetOriginsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/SetPaused:
    post:
      tags:
        - Changewatch
      summary: SetPaused
      operationId: Changewatch_SetPaused
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SetPausedRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/SetShards:
    post:
      tags:
        - Changewatch
      summary: SetShards
      operationId: Changewatch_SetShards
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SetShardsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/SetTopology:
    post:
      tags:
        - Changewatch
      summary: SetTopology
      operationId: Changewatch_SetTopology
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SetTopologyRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/SetVantagePoints:
    post:
      tags:
        - Changewatch
      summary: SetVantagePoints
      operationId: Changewatch_SetVantagePoints
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SetVantagePointsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/SetWatchlist:
    post:
      tags:
        - Changewatch
      summary: SetWatchlist
      operationId: Changewatch_SetWatchlist
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SetWatchlistRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/SetWindow:
    post:
      tags:
        - Changewatch
      summary: SetWindow
      operationId: Changewatch_SetWindow
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SetWindowRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/StreamPaths: {}
  /changewatch.v1.Changewatch/SyncDestinations:
    post:
      tags:
        - Changewatch
      summary: SyncDestinations
      operationId: Changewatch_SyncDestinations
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.SyncDestinationsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.SyncDestinationsResponse'
  /changewatch.v1.Changewatch/Trace:
    post:
      tags:
        - Changewatch
      summary: Trace
      description: Trace measures the route to any address now, within the budget, and waits for the result.
      operationId: Changewatch_Trace
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.TraceRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.GetRouteResponse'
  /changewatch.v1.Changewatch/UpdateDestinations:
    post:
      tags:
        - Changewatch
      summary: UpdateDestinations
      operationId: Changewatch_UpdateDestinations
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.UpdateDestinationsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/UpdateExclusions:
    post:
      tags:
        - Changewatch
      summary: UpdateExclusions
      operationId: Changewatch_UpdateExclusions
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/changewatch.v1.UpdateExclusionsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/changewatch.v1.Ack'
  /changewatch.v1.Changewatch/WatchEvents: {}
tags:
  - name: Access
    description: Access says who may call a cluster that has a key. Every call needs an admin token, and may safely be sent again.
  - name: Changewatch
    description: |-
      Changewatch is served by every server. Reads are linearizable and carry as_of, the cluster time at which
       they were true. A server that cannot reach a quorum refuses with UNAVAILABLE, and one past a limit with
       RESOURCE_EXHAUSTED. Every call may safely be sent again, to any server.
