openapi: 3.1.0
info:
  title: Kiravale gateway
  version: "1"
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: |
    `kiravale gateway` signs records with its member's key, and verifies all that it returns.
    `docs/gateway.md` is its manual. After status 408, 429, 503 or 504, or none, repeat the call unchanged.
servers:
  - url: http://127.0.0.1:8080
security:
  - token: []
paths:
  /v1/records:
    post:
      operationId: submitRecord
      summary: Record exactly once, and wait for the outcome
      parameters:
        - { name: Idempotency-Key, in: header, required: true, schema: { $ref: "#/components/schemas/Key" } }
        - $ref: "#/components/parameters/Certificate"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/NewRecord" }
      responses:
        "200": { $ref: "#/components/responses/Recorded" }
        "409": { $ref: "#/components/responses/NotRecorded" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: findOutcome
      summary: The outcome of a key of the gateway's member, or 404 if it has none so far
      parameters:
        - { name: idempotency_key, in: query, required: true, schema: { $ref: "#/components/schemas/Key" } }
        - $ref: "#/components/parameters/Certificate"
      responses:
        "200": { $ref: "#/components/responses/Recorded" }
        "409": { $ref: "#/components/responses/NotRecorded" }
        default: { $ref: "#/components/responses/Error" }
  /v1/records/{position}:
    get:
      operationId: getRecord
      summary: The entry at a position, of any kind, or 404 if the ledger is shorter
      parameters:
        - { name: position, in: path, required: true, schema: { $ref: "#/components/schemas/Position" } }
        - $ref: "#/components/parameters/Certificate"
      responses:
        "200":
          description: The entry
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Entry" }
        default: { $ref: "#/components/responses/Error" }
  /v1/trades/{trade_id}:
    get:
      operationId: getTrade
      summary: The records of one trade, in ledger order
      parameters:
        - { name: trade_id, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/StartPosition"
        - $ref: "#/components/parameters/Certificate"
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema: { $ref: "#/components/schemas/TradePage" }
        default: { $ref: "#/components/responses/Error" }
  /v1/streams/{name}:
    get:
      operationId: getStream
      summary: The state of one stream, and its last records in ledger order
      parameters:
        - { name: name, in: path, required: true, description: NAME or @MEMBER/NAME, schema: { type: string } }
        - { name: last, in: query, description: Only the last record, schema: { type: boolean } }
        - name: before_position
          in: query
          description: The position of a record of the stream. The page has the records before it
          schema: { $ref: "#/components/schemas/Position" }
        - $ref: "#/components/parameters/Certificate"
      responses:
        "200":
          description: One page. A stream that does not exist has version 0
          content:
            application/json:
              schema: { $ref: "#/components/schemas/StreamPage" }
        default: { $ref: "#/components/responses/Error" }
  /v1/events:
    get:
      operationId: streamEvents
      summary: Every matching record once and in order, as server-sent events
      parameters:
        - name: Last-Event-ID
          in: header
          description: Resume after this position. It overrides start_position
          schema: { $ref: "#/components/schemas/Position" }
        - $ref: "#/components/parameters/StartPosition"
        - { name: kind, in: query, schema: { type: array, items: { $ref: "#/components/schemas/Kind" } } }
        - { name: member, in: query, schema: { type: array, items: { type: string } } }
        - name: stream_writer
          in: query
          description: Only records of streams that this member may write before or after the record
          schema: { type: string }
        - name: all_entries
          in: query
          description: Without `kind`, also rejections and system entries
          schema: { type: boolean }
      responses:
        "200":
          description: An event's id is a position, and its data an Entry. An event `error` ends the stream, at once during an outage
          content:
            text/event-stream:
              schema: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200": { $ref: "#/components/responses/Text" }
        default: { $ref: "#/components/responses/Error" }
  /healthz:
    get:
      operationId: getLiveness
      summary: Succeeds while the process serves calls
      security: []
      responses:
        "200": { $ref: "#/components/responses/Text" }
  /readyz:
    get:
      operationId: getReadiness
      summary: Succeeds while a quorum of validators answers the gateway, and its key signs
      security: []
      responses:
        "200": { $ref: "#/components/responses/Text" }
        default: { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    Certificate:
      name: certificate
      in: query
      description: "`compact` omits the changes of the validator set from certificates, and `none` omits certificates"
      schema: { type: string, enum: [full, compact, none], default: full }
    StartPosition: { name: start_position, in: query, schema: { $ref: "#/components/schemas/Position" } }
  responses:
    Recorded:
      description: Recorded, now or earlier
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Outcome" }
    NotRecorded:
      description: Final. The position and the certificate are those of the conflicting entry, or of the rejection
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Outcome" }
    Error:
      description: 400, 401, 403, 404, 405, 408, 413, 424, 429, 431, 503 or 504
      headers:
        Retry-After: { description: "With 429, 503 and 504, in seconds", schema: { type: integer } }
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    Text:
      description: Success
      content:
        text/plain:
          schema: { type: string }
  schemas:
    Position: { type: integer, format: int64, minimum: 0 }
    Version: { type: integer, format: int64, minimum: 0 }
    Key:
      description: Any text that identifies one record among all of its member. A hyphenated UUID is the request id itself
      type: string
      minLength: 1
      maxLength: 1024
    Kind: { type: string, enum: [letter_of_credit, shipment_handoff, payment_release] }
    Writers:
      oneOf:
        - { type: string, enum: [anyone, nobody] }
        - { type: array, items: { type: string }, maxItems: 16 }
    Certificate:
      description: A commit certificate in version 2 (docs/formats.md). Store it unchanged; `kiravale verify` checks it offline
      type: object
    Error:
      type: object
      additionalProperties: false
      required: [error, message]
      properties:
        error: { type: string }
        message: { type: string }
    NewRecord:
      description: It needs one of payload and payload_base64, with at most 256 KiB of content
      type: object
      additionalProperties: false
      required: [kind, trade_id]
      properties:
        kind: { $ref: "#/components/schemas/Kind" }
        trade_id: { type: string, minLength: 1, maxLength: 128 }
        payload: { description: "A string is recorded as UTF-8, and any other JSON value as written" }
        payload_base64: { type: string, contentEncoding: base64 }
        after: { $ref: "#/components/schemas/Key" }
        recipients:
          description: The members and auditors for whom the payload is encrypted, besides this member, which names itself to encrypt for no other. A gateway with an encryption key needs this or is_plain
          oneOf:
            - { type: array, items: { type: string }, minItems: 1 }
            - { type: string, description: Names separated by commas }
        is_plain:
          description: States that every member may read the payload. It excludes recipients
          type: boolean
          default: false
        streams:
          type: array
          maxItems: 8
          items:
            type: object
            additionalProperties: false
            required: [name]
            properties:
              name: { type: string }
              expected_version: { $ref: "#/components/schemas/Version" }
              may_create:
                description: Lets an update without expected_version create the stream. Otherwise only version 0 does
                type: boolean
              writers: { $ref: "#/components/schemas/Writers" }
        version_observed:
          description: States that a certificate or a read has shown each expected_version. One above 0 needs this or `after`
          type: boolean
          default: false
    Outcome:
      type: object
      additionalProperties: false
      required: [position, request_id]
      properties:
        error: { type: string, enum: [conflict, conflict_with_rejection, stream_rejected] }
        message: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        request_id: { type: string, format: uuid }
        streams: { $ref: "#/components/schemas/StreamChanges" }
        rejection: { $ref: "#/components/schemas/Rejection" }
        certificate: { $ref: "#/components/schemas/Certificate" }
    Entry:
      type: object
      additionalProperties: false
      required: [position, timestamp, member, request_id, kind, trade_id]
      properties:
        position: { $ref: "#/components/schemas/Position" }
        timestamp: { description: Ledger time in Unix milliseconds, type: integer, format: int64 }
        member: { description: The member whose key signed it, type: [string, "null"] }
        request_id: { type: string, format: uuid }
        kind: { description: "A Kind, `rejection`, or the kind of a system entry", type: string }
        trade_id: { type: string }
        payload: { description: A payload that is UTF-8 without NUL, type: string }
        payload_base64: { description: Any other payload, type: string, contentEncoding: base64 }
        encryption:
          description: Absent for a plain payload. With `decrypted` the payload field holds the plaintext, and otherwise the recorded bytes
          enum: [decrypted, encrypted, undecryptable]
        streams: { $ref: "#/components/schemas/StreamChanges" }
        rejection: { $ref: "#/components/schemas/Rejection" }
        certificate: { $ref: "#/components/schemas/Certificate" }
    StreamChanges:
      description: The states of the record's streams after it
      type: array
      items:
        type: object
        additionalProperties: false
        required: [stream_id, version, writers]
        properties:
          stream_id: { type: string }
          version: { $ref: "#/components/schemas/Version" }
          writers: { $ref: "#/components/schemas/Writers" }
    Rejection:
      description: The stream whose condition failed, in its state at that time
      type: object
      additionalProperties: false
      required: [stream_id, reason, version, last_position, last_writer]
      properties:
        stream_id: { type: string }
        reason: { type: string, enum: [version, writer, owner] }
        version: { $ref: "#/components/schemas/Version" }
        last_position: { type: [integer, "null"], format: int64 }
        last_writer: { type: [string, "null"] }
    TradePage:
      type: object
      additionalProperties: false
      required: [trade_id, records, next_position, has_more]
      properties:
        trade_id: { type: string }
        records: { type: array, items: { $ref: "#/components/schemas/Entry" } }
        next_position: { $ref: "#/components/schemas/Position" }
        has_more: { description: "If true, continue with next_position as start_position", type: boolean }
    StreamPage:
      type: object
      additionalProperties: false
      required: [name, stream_id, version, writers, pending_reassignment, records, has_more]
      properties:
        name: { type: string }
        stream_id: { type: string }
        version: { $ref: "#/components/schemas/Version" }
        writers:
          description: Null if the stream does not exist
          oneOf:
            - { type: string, enum: [anyone, nobody] }
            - { type: array, items: { type: string }, maxItems: 16 }
            - { type: "null" }
        pending_reassignment:
          description: Not null if a quorum has given the stream to `writers` after its last record
          type: [object, "null"]
          additionalProperties: false
          required: [position, previous_writers]
          properties:
            position: { description: That of the last approval, type: integer }
            previous_writers: { $ref: "#/components/schemas/Writers" }
        records: { type: array, items: { $ref: "#/components/schemas/Entry" } }
        has_more: { description: "If true, continue with the first record's position as before_position", type: boolean }
