openapi: 3.1.0
info:
  title: Kiravale ledger
  version: "1"
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: |
    Every validator serves this API at its `api_address`, beside gRPC. Trust the server by its
    Ed25519 key, not by a certificate authority. `docs/http.md` has an example, and
    `docs/formats.md` says how to sign requests and to verify what is returned.
    An integer above 2^53 - 1 is a decimal string, except 2^64 - 1, which may be rounded.
servers:
  - url: https://{api_address}
    variables:
      api_address: { default: "localhost:7200" }
security:
  - accessToken: []
paths:
  /v1/requests:
    post:
      operationId: Submit
      summary: Submit a signed request and wait for its outcome
      description: Submitting the same request again is always safe, at any validator.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Request" }
      responses:
        "200": { $ref: "#/components/responses/Certificate" }
        "403": { $ref: "#/components/responses/Rejected" }
        "409":
          description: The ledger holds this request id with other content.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Conflict" }
        "422": { $ref: "#/components/responses/Rejected" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Error" }
  /v1/batches:
    post:
      operationId: SubmitStream
      summary: Submit up to 256 requests, which enter the lane in order
      description: The batch is not atomic. Each request has its own outcome.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 256
              items: { $ref: "#/components/schemas/Request" }
      responses:
        "200":
          description: One outcome per request, in the same order.
          content:
            application/json:
              schema:
                type: array
                items:
                  oneOf:
                    - $ref: "#/components/schemas/Committed"
                    - $ref: "#/components/schemas/Conflict"
                    - $ref: "#/components/schemas/Refused"
                    - $ref: "#/components/schemas/Rejected"
        default: { $ref: "#/components/responses/Error" }
  /v1/requests/{client}/{request_id}:
    get:
      operationId: GetOutcome
      summary: Look up a request by its id, among the records of the client's member
      parameters:
        - { name: client, in: path, required: true, schema: { $ref: "#/components/schemas/Hex32" } }
        - { name: request_id, in: path, required: true, schema: { type: string, format: uuid } }
        - name: expires_at_ms
          in: query
          description: If the request is absent and this time has passed, wait up to 3 s for a later head.
          schema: { $ref: "#/components/schemas/U64" }
        - $ref: "#/components/parameters/RecentHead"
        - $ref: "#/components/parameters/CertificateVersion"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200": { $ref: "#/components/responses/Certificate" }
        "404": { $ref: "#/components/responses/Absent" }
        "409":
          description: The request failed a condition of a stream.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Conflict" }
        default: { $ref: "#/components/responses/Error" }
  /v1/lookups:
    post:
      operationId: FindRequests
      summary: Look up many of the caller's request ids. The responses of f + 1 validators must be equal
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [request_ids, end_position]
              properties:
                request_ids: { type: array, maxItems: 4096, items: { type: string, format: uuid } }
                end_position: { $ref: "#/components/schemas/U64", description: Only earlier positions count }
      responses:
        "200":
          description: An item for each id, `null` if it has no record. A rejection is no record, and `GetOutcome` returns it. The list ends early once the requests found total 4 MiB.
          content:
            application/json:
              schema:
                type: object
                required: [expires_at, after]
                properties:
                  expires_at:
                    type: array
                    items: { oneOf: [{ $ref: "#/components/schemas/U64" }, { type: "null" }] }
                  after: { type: array, items: { type: [string, "null"], format: uuid } }
        default: { $ref: "#/components/responses/Error" }
  /v1/entries/{position}:
    get:
      operationId: GetEntry
      summary: Look up an entry by its position
      parameters:
        - { name: position, in: path, required: true, schema: { $ref: "#/components/schemas/U64" } }
        - $ref: "#/components/parameters/RecentHead"
        - $ref: "#/components/parameters/CertificateVersion"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200": { $ref: "#/components/responses/Certificate" }
        "404": { $ref: "#/components/responses/Absent" }
        default: { $ref: "#/components/responses/Error" }
  /v1/entries:
    get:
      operationId: ReadRange
      summary: Read consecutive entries with one proof
      parameters:
        - { name: start_position, in: query, required: true, schema: { $ref: "#/components/schemas/U64" } }
        - name: max_count
          in: query
          required: true
          description: The response holds at most 1 MiB of requests. With 0 it holds only the head.
          schema: { type: integer, minimum: 0, maximum: 4294967295 }
        - $ref: "#/components/parameters/RecentHead"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: The entries.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Range" }
        default: { $ref: "#/components/responses/Error" }
  /v1/follow:
    get:
      operationId: Follow
      summary: Stream the head as it advances, and optionally all entries from a position, until the token expires
      parameters:
        - { name: start_position, in: query, schema: { $ref: "#/components/schemas/U64" } }
        - name: kinds
          in: query
          explode: false
          description: Records of other kinds come without `payload_base64`. Their envelopes prove that no match is missing.
          schema: { type: array, items: { $ref: "#/components/schemas/Kind" } }
        - { name: stream_writer, in: query, description: "A member id. Only the records of its streams have payloads.", schema: { type: integer } }
        - name: clients
          in: query
          explode: false
          description: Likewise for the records of other client keys.
          schema: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        - $ref: "#/components/parameters/RecentHead"
      responses:
        "200":
          description: One JSON value per line, until the token expires, its key is revoked, the validator set changes or the server's read lease ends. An error is the last line.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Range"
                  - $ref: "#/components/schemas/Error"
        default: { $ref: "#/components/responses/Error" }
  /v1/timeline:
    get:
      operationId: GetTimeline
      summary: List the entries of one trade, a page at a time
      description: |
        A proof cannot show that no entry is missing, so take the union of f + 1 validators' lists.
        While `end_position` is below the head's `entry_count`, continue from it.
      parameters:
        - $ref: "#/components/parameters/RecentHead"
        - { name: trade_id, in: query, schema: { type: string, maxLength: 128 } }
        - name: governance
          in: query
          description: In place of `trade_id`, list the entries of the kinds `governance` and `set_change`.
          schema: { type: boolean }
        - { name: start_position, in: query, schema: { $ref: "#/components/schemas/U64" } }
        - { name: end_position, in: query, schema: { $ref: "#/components/schemas/U64" } }
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200": &page
          description: At most 128 entries. An element with `version` 1 and `head` added is a commit certificate.
          content:
            application/json:
              schema:
                type: object
                required: [head, end_position, entries, receipt_signature]
                properties:
                  head: { $ref: "#/components/schemas/OptionalHead" }
                  end_position: { $ref: "#/components/schemas/U64" }
                  members: { $ref: "#/components/schemas/Members" }
                  entries:
                    type: array
                    items:
                      type: object
                      required: [entry, merkle_path]
                      properties:
                        entry: { $ref: "#/components/schemas/Entry" }
                        merkle_path: { $ref: "#/components/schemas/Proof" }
                  receipt_signature: { $ref: "#/components/schemas/Signature" }
                  reassignment_receipt:
                    description: Only for a stream. Its last reassignment, as in the stream proofs of `docs/formats.md`.
                    type: object
                    required: [body, signer, signature]
                    properties:
                      body: { type: object, additionalProperties: true, required: [stream_id, end, last] }
                      signer: { $ref: "#/components/schemas/Hex32" }
                      signature: { $ref: "#/components/schemas/Signature" }
        default: { $ref: "#/components/responses/Error" }
  /v1/streams/{stream_id}:
    get:
      operationId: GetStream
      summary: List the last records of one stream before a position
      description: |
        `docs/formats.md` derives the id from the name. Take the highest version among f + 1 validators' answers,
        and the reassignment that f + 1 validators report.
        For the preceding page, pass the first position of this one as `end_position`.
      parameters:
        - $ref: "#/components/parameters/RecentHead"
        - { name: stream_id, in: path, required: true, schema: { $ref: "#/components/schemas/Hex32" } }
        - { name: end_position, in: query, schema: { $ref: "#/components/schemas/U64" } }
        - { name: max_count, in: query, schema: { type: integer, minimum: 1, maximum: 128, default: 1 } }
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200": *page
        default: { $ref: "#/components/responses/Error" }
  /v1/checkpoints/{size}/signature:
    get:
      operationId: SignCheckpoint
      summary: Get the validator's signature of the C2SP checkpoint of the first `size` entries
      parameters:
        - { name: size, in: path, required: true, schema: { type: integer, minimum: 1 } }
      responses:
        "200":
          description: The Ed25519 signature of the checkpoint's text.
          content:
            application/json:
              schema:
                type: object
                required: [signature]
                properties:
                  signature: { $ref: "#/components/schemas/Signature" }
        default: { $ref: "#/components/responses/Error" }
  /v1/latest-head:
    get:
      operationId: GetLatestHead
      summary: Get a head that covers the validator's votes. The highest of a quorum's is linearizable
      parameters:
        - $ref: "#/components/parameters/RecentHead"
      responses:
        "200":
          description: A range without entries.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Range" }
        default: { $ref: "#/components/responses/Error" }
  /v1/evidence:
    post:
      operationId: SubmitEvidence
      summary: Submit evidence against a validator
      description: Submit it to f + 1 validators. `GET /v1/status` lists what has committed as `convictions`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: An evidence file, as `docs/formats.md` specifies it.
              required: [version, ledger_id, accused, offense]
      responses:
        "200":
          description: The evidence is valid. Only new evidence is recorded.
          content:
            application/json:
              schema:
                type: object
                required: [standing]
                properties:
                  standing: { enum: [new, already_flagged, not_current] }
        default: { $ref: "#/components/responses/Error" }
  /v1/validator-sets:
    get:
      operationId: GetSetChanges
      summary: Get the certificate of every validator-set change
      description: Once the set has changed, every authenticated response has its number in the header `Kiravale-Validator-Set`.
      responses:
        "200":
          description: A `validator-sets.json` file.
          content:
            application/json:
              schema:
                type: object
                required: [version, changes]
                properties:
                  version: { const: 1 }
                  changes: { type: array, items: { $ref: "#/components/schemas/Certificate" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/member-proofs/{key}:
    get:
      operationId: GetMemberProof
      summary: Get the member that holds or held a key, and the governance entries that prove it
      parameters:
        - { name: key, in: path, required: true, schema: { $ref: "#/components/schemas/Hex32" } }
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: The fields of these names in a certificate of version 2.
          content:
            application/json:
              schema:
                type: object
                required: [member, member_proof]
                properties:
                  member: { type: [string, "null"] }
                  member_proof: { type: array, items: { $ref: "#/components/schemas/Certificate" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/registry:
    get:
      operationId: GetRegistry
      summary: Get the validator's own, unproven view of the members, auditors and open proposals
      parameters:
        - name: clients_of
          in: query
          description: The name of a member whose client keys to list.
          schema: { type: string }
      responses:
        "200":
          description: The output of `kiravale governance list --json`.
          content:
            application/json:
              schema:
                type: object
                required: [entry_count, set_number, approval_quorum, members, auditors, proposals, clients, protocol, quotas]
                properties:
                  members: { type: array, items: { type: object } }
                  auditors: { type: array, items: { type: object } }
                  proposals: { type: array, items: { type: object } }
                  protocol: { type: object }
                  quotas: { type: object }
                  clients: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: GetStatus
      summary: Get the validator's own, unproven view of its state
      responses:
        "200":
          description: The `status` object of `kiravale status --json`.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        default: { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    accessToken:
      type: http
      scheme: bearer
      description: A signed token for this one validator. `kiravale token` prints one.
  parameters:
    AllowStale:
      name: allow_stale
      in: query
      description: |
        Whether an absence or a timeline may omit a certified entry. By default the server first asks a quorum for the
        latest head, and answers 503 if it does not reach that head within 3 s.
      schema: { type: boolean, default: false }
    CertificateVersion:
      name: version
      in: query
      description: Version 2 also proves the signer's member and the validator set.
      schema: { enum: [1, 2], default: 1 }
    RecentHead:
      name: Kiravale-Recent-Head
      in: header
      description: The hash of the newest header that the caller knows, which dates the read receipt. The default is zero.
      schema: { $ref: "#/components/schemas/Hex32" }
  headers:
    ReceiptSignature:
      description: For a look-up, the validator's signature of the read receipt.
      schema: { $ref: "#/components/schemas/Signature" }
    RetryAfter:
      description: Seconds to wait before calling this validator again.
      schema: { type: integer }
  responses:
    Certificate:
      description: The commit certificate, which `kiravale verify` accepts as a file.
      headers:
        Kiravale-Receipt-Signature: { $ref: "#/components/headers/ReceiptSignature" }
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Certificate" }
    Absent:
      description: The validator found nothing up to this head, which is null at height 0.
      headers:
        Kiravale-Receipt-Signature: { $ref: "#/components/headers/ReceiptSignature" }
      content:
        application/json:
          schema:
            type: object
            required: [absent_at_head]
            properties:
              absent_at_head: { $ref: "#/components/schemas/OptionalHead" }
    Refused:
      description: Submit the same request again, later or at another validator. It may still commit.
      headers:
        Retry-After: { $ref: "#/components/headers/RetryAfter" }
      content:
        application/json:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Refused"
              - $ref: "#/components/schemas/Error"
    Rejected:
      description: This validator will not record the request. One validator's rejection proves nothing.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Rejected" }
    Error:
      description: |
        400 invalid parameter or body, 401 invalid token, 413 body above 1 MiB,
        429 too many connections of this key or no read budget, 503 the validator cannot serve this now.
      headers:
        Retry-After: { $ref: "#/components/headers/RetryAfter" }
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
  schemas:
    U64: { type: [integer, string], minimum: 0, maximum: 18446744073709551615, pattern: "^[0-9]{1,20}$" }
    ValidatorIndex: { type: integer, minimum: 0, maximum: 65535 }
    Hex32: { type: string, pattern: "^[0-9a-fA-F]{64}$" }
    Signature: { type: string, pattern: "^[0-9a-fA-F]{128}$" }
    Proof: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
    Error:
      type: object
      required: [error]
      properties:
        error: { type: string }
    Kind:
      enum: [letter_of_credit, shipment_handoff, payment_release, handover, seal, rejoin, evidence, governance, set_change]
    Request:
      $ref: "#/components/schemas/ServedRequest"
      anyOf: [{ required: [payload_base64] }, { required: [rejection] }]
    ServedRequest:
      type: object
      description: Only a filter of `/v1/follow` omits the payload.
      additionalProperties: false
      oneOf: [{ required: [envelope, signature] }, { required: [rejection] }]
      properties:
        envelope: &envelope
          type: object
          additionalProperties: false
          required: [ledger_id, client, request_id, expires_at, kind, trade_id, payload_length, payload_digest]
          properties:
            ledger_id: { $ref: "#/components/schemas/Hex32" }
            client: { $ref: "#/components/schemas/Hex32" }
            request_id: { type: string, format: uuid }
            expires_at: { $ref: "#/components/schemas/U64", description: Unix milliseconds }
            after: { type: [string, "null"], format: uuid }
            kind: { $ref: "#/components/schemas/Kind" }
            trade_id: { type: string, maxLength: 128, description: "At most 128 bytes of UTF-8. `docs/formats.md` has the rule for new records" }
            payload_length: { type: integer, minimum: 0, maximum: 262144 }
            payload_digest: { $ref: "#/components/schemas/Hex32" }
            streams: { type: array, maxItems: 8, items: { $ref: "#/components/schemas/StreamUpdate" } }
        signature: { $ref: "#/components/schemas/Signature" }
        payload_base64: { type: string, contentEncoding: base64 }
        applied:
          type: object
          description: In the entry of a record with streams.
          required: [writer, updates]
          properties:
            writer: { type: integer }
            updates:
              type: array
              items:
                type: object
                properties:
                  version: { $ref: "#/components/schemas/U64" }
                  previous_position: &optional_u64 { oneOf: [{ type: "null" }, { $ref: "#/components/schemas/U64" }] }
                  previous_writers: { $ref: "#/components/schemas/Writers" }
        rejection:
          type: object
          description: In place of all other fields, in the entry of a request that failed a condition.
          required: [envelope, signature, cause]
          properties:
            envelope: *envelope
            signature: { $ref: "#/components/schemas/Signature" }
            cause:
              type: object
              properties:
                update_index: { type: integer }
                reason: { enum: [version, writer, owner] }
                version: { $ref: "#/components/schemas/U64" }
                last_position: *optional_u64
                last_writer: { type: [integer, "null"] }
    StreamUpdate:
      type: object
      additionalProperties: false
      required: [name_key]
      properties:
        owner: { type: [integer, "null"] }
        name_key: { $ref: "#/components/schemas/Hex32" }
        expected_version: *optional_u64
        may_create:
          description: Lets an update without expected_version create the stream. Otherwise only version 0 does
          type: boolean
        next_writers: { oneOf: [{ type: "null" }, { $ref: "#/components/schemas/Writers" }] }
        name_proof: { oneOf: [{ type: "null" }, { $ref: "#/components/schemas/Signature" }] }
    Writers:
      oneOf:
        - enum: [nobody, anyone]
        - { type: object, required: [members], properties: { members: { type: array, maxItems: 16, items: { type: integer } } } }
    Entry:
      type: object
      required: [position, height, timestamp, request]
      properties:
        position: { $ref: "#/components/schemas/U64" }
        height: { $ref: "#/components/schemas/U64" }
        timestamp: { $ref: "#/components/schemas/U64" }
        request: { $ref: "#/components/schemas/ServedRequest" }
    Head:
      type: object
      required: [header, votes]
      properties:
        header:
          type: object
          required: [height, parent, epoch, timestamp, inputs_digest, entry_count, tree_root, validator_set_hash]
          properties:
            height: { $ref: "#/components/schemas/U64" }
            parent: { $ref: "#/components/schemas/Hex32" }
            epoch: { $ref: "#/components/schemas/U64" }
            timestamp: { $ref: "#/components/schemas/U64" }
            inputs_digest: { $ref: "#/components/schemas/Hex32" }
            entry_count: { $ref: "#/components/schemas/U64" }
            tree_root: { $ref: "#/components/schemas/Hex32" }
            validator_set_hash: { $ref: "#/components/schemas/Hex32" }
        votes:
          type: object
          required: [body, signatures]
          properties:
            body:
              type: object
              required: [kind, epoch, round, digest]
              properties:
                kind: { enum: [accept, commit, finalize] }
                epoch: { $ref: "#/components/schemas/U64" }
                round: { $ref: "#/components/schemas/U64" }
                digest: { $ref: "#/components/schemas/Hex32" }
            signatures:
              type: array
              items:
                type: array
                minItems: 2
                maxItems: 2
                prefixItems:
                  - $ref: "#/components/schemas/ValidatorIndex"
                  - $ref: "#/components/schemas/Signature"
    OptionalHead:
      oneOf:
        - $ref: "#/components/schemas/Head"
        - type: "null"
    Certificate:
      type: object
      required: [version, entry, merkle_path, head]
      properties:
        version: { enum: [1, 2] }
        member: { type: string }
        member_proof: { type: array, items: { $ref: "#/components/schemas/Certificate" } }
        set_changes: { type: array, items: { $ref: "#/components/schemas/Certificate" } }
        entry: { $ref: "#/components/schemas/Entry" }
        merkle_path: { $ref: "#/components/schemas/Proof" }
        head: { $ref: "#/components/schemas/Head" }
    Members:
      description: The member of each entry's signer, by key. `/v1/member-proofs/{key}` proves it.
      type: object
      additionalProperties: { type: string }
    Range:
      type: object
      required: [head, entries, range_proof, receipt_signature]
      properties:
        head: { $ref: "#/components/schemas/OptionalHead" }
        entries: { type: array, items: { $ref: "#/components/schemas/Entry" } }
        members: { $ref: "#/components/schemas/Members" }
        range_proof: { $ref: "#/components/schemas/Proof" }
        receipt_signature: { $ref: "#/components/schemas/Signature" }
    Committed:
      type: object
      required: [committed]
      properties:
        committed: { $ref: "#/components/schemas/Certificate" }
    Conflict:
      type: object
      oneOf: [{ required: [conflict] }, { required: [stream_rejected] }]
      properties:
        stream_rejected: { $ref: "#/components/schemas/Certificate" }
        conflict: { $ref: "#/components/schemas/Certificate" }
    RefusalReason:
      enum: [not_ready, no_quorum, overloaded, predecessor_missing, timeout, quota_exhausted, retired_encryption_key]
    Refused:
      type: object
      required: [refused]
      properties:
        refused:
          type: object
          required: [reason, retry_after_ms, alternatives]
          properties:
            reason: { $ref: "#/components/schemas/RefusalReason" }
            retry_after_ms: { $ref: "#/components/schemas/U64" }
            alternatives: { type: array, items: { $ref: "#/components/schemas/ValidatorIndex" } }
    Rejected:
      type: object
      required: [rejected]
      properties:
        rejected:
          type: object
          required: [reason, message]
          properties:
            reason: { enum: [malformed, oversized, unauthorized, other_ledger, bad_signature, expired, governance] }
            message: { type: string }
    Status:
      type: object
      description: Later versions add properties.
      required: [validator, phase, epoch, mode, height, entry_count, peers]
      properties:
        validator: { $ref: "#/components/schemas/ValidatorIndex" }
        phase: { enum: [starting, rejoining, voting, replica] }
        epoch: { $ref: "#/components/schemas/U64" }
        mode:
          oneOf:
            - const: bft
            - type: object
              required: [optimistic]
              properties:
                optimistic:
                  type: object
                  properties:
                    sequencer: { $ref: "#/components/schemas/ValidatorIndex" }
        view: { $ref: "#/components/schemas/U64" }
        leader: { type: [integer, "null"] }
        last_abort: { type: [object, "null"] }
        aborted_sequencer: { type: [integer, "null"], description: The sequencer that last_abort blames }
        height: { $ref: "#/components/schemas/U64" }
        entry_count: { $ref: "#/components/schemas/U64" }
        ledger_bytes: { $ref: "#/components/schemas/U64" }
        refusal:
          oneOf:
            - $ref: "#/components/schemas/RefusalReason"
            - type: "null"
        free_window_bytes: { $ref: "#/components/schemas/U64" }
        wall_clock: { $ref: "#/components/schemas/U64" }
        ledger_time_lead_ms: { $ref: "#/components/schemas/U64" }
        version: { type: string, description: The version of its software }
        suspended: { type: array, items: { $ref: "#/components/schemas/ValidatorIndex" } }
        convictions: { type: array, items: { type: object } }
        replica_convictions: { type: array, items: { type: object } }
        blockers: { type: array, items: { type: object } }
        peers:
          type: array
          items:
            type: object
            properties:
              is_alive: { type: boolean }
              is_flagged: { type: boolean }
              is_distant: { type: boolean, description: Whether it is too far from a quorum to be scheduled as a leader }
              round_trip_ms: { type: [number, "null"] }
              height: { $ref: "#/components/schemas/U64" }
              lag_ms: { $ref: "#/components/schemas/U64" }
