# `go generate` adds the calls and messages of the .proto files to this, and writes openapi.yaml.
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
    google.protobuf.Duration:
      type: string
      pattern: ^-?[0-9]+(\.[0-9]{1,9})?s$
      description: A number of seconds followed by "s", such as "7200s" or "0.5s".
    connect-protocol-version: {type: integer, const: 1}
    connect-timeout-header: {type: integer, description: In milliseconds.}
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
        - {name: cursor, in: query, schema: {type: string}}
        - {name: effects, in: query, schema: {type: boolean}}
        - {name: no_background, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: Each line is a changewatch.v1.WatchEventsResponse. The last may hold only an error.
          content:
            application/x-ndjson:
              schema: {type: string}
  /paths:
    get:
      operationId: Changewatch_Paths
      summary: StreamPaths as JSON lines. The query names any fields of a changewatch.v1.ListPathsRequest.
      parameters:
        - {name: event_id, in: query, schema: {type: integer}}
        - {name: routes, in: query, schema: {type: boolean}}
        - {name: page_token, in: query, schema: {type: string}}
      responses:
        "200":
          description: Each line is a changewatch.v1.ListPathsResponse. The last has an empty next_page_token, or holds only an error.
          content:
            application/x-ndjson:
              schema: {type: string}
  /membership:
    get:
      operationId: Changewatch_Membership
      summary: FollowMembership as JSON lines. The query names any fields of a changewatch.v1.MembershipRequest.
      parameters:
        - {name: event_id, in: query, schema: {type: integer}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        "200":
          description: Each line is a changewatch.v1.MembershipUpdate. The last may hold only an error.
          content:
            application/x-ndjson:
              schema: {type: string}
