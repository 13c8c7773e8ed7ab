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
