openapi: 3.1.0
info:
  title: Pomona relay API
  version: "1"
  description: Creates and ends calls, and operates a relay group. api.md explains retries, ordering and limits.
servers:
  - url: http://127.0.0.1:8400
security:
  - bearerToken: []

paths:
  /v1/calls/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string, pattern: "^[ -~]{1,256}$"}}
    put:
      operationId: createCall
      summary: Create a call. Repeating the request returns the same call.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewCall"}}}
      responses:
        "200":
          description: A majority of the voters has synced the call.
          headers: {ETag: {schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/CallSummary"}}}
        "307": {$ref: "#/components/responses/Redirect"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error", description: Another call has the identifier or an endpoint.}
        "410": {$ref: "#/components/responses/Error", description: The identifier was deleted recently.}
        "413": {$ref: "#/components/responses/Error"}
        "421": {$ref: "#/components/responses/Error", description: A remote address belongs to another group.}
        "503": {$ref: "#/components/responses/Refusal"}
    patch:
      operationId: updateCall
      summary: Change the given fields of a call. Legs are matched by index.
      parameters:
        - {name: If-Match, in: header, required: true, schema: {type: string}, description: The call's ETag or *}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CallFields"}}}
      responses:
        "200": {$ref: "#/components/responses/Call"}
        "307": {$ref: "#/components/responses/Redirect"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error", description: A newer call has an endpoint.}
        "412": {$ref: "#/components/responses/Error", description: The call has another version.}
        "413": {$ref: "#/components/responses/Error"}
        "421": {$ref: "#/components/responses/Error", description: A remote address belongs to another group.}
        "428": {$ref: "#/components/responses/Error", description: If-Match is missing.}
        "503": {$ref: "#/components/responses/Refusal"}
    get:
      operationId: getCall
      summary: Get a call and the statistics of its legs.
      responses:
        "200": {$ref: "#/components/responses/Call"}
        "307": {$ref: "#/components/responses/Redirect"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: deleteCall
      summary: End a call. After 204 or 404, no packet of the call reaches its endpoints.
      responses:
        "204": {description: The call was deleted.}
        "307": {$ref: "#/components/responses/Redirect"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/calls:
    get:
      operationId: listCalls
      summary: Get one page of calls, without statistics.
      parameters:
        - {name: cursor, in: query, schema: {type: integer, default: 0}, description: next_cursor of the previous page}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: A page. next_cursor is null on the last one.
          content:
            application/json:
              schema:
                type: object
                required: [calls, next_cursor]
                properties:
                  calls: {type: array, items: {$ref: "#/components/schemas/Call"}}
                  next_cursor: {type: [integer, "null"]}
        "307": {$ref: "#/components/responses/Redirect"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/records/{id}:
    get:
      operationId: getRecords
      summary: Get this relay's records of ended calls with an identifier. records.md explains the fields.
      parameters: [{name: id, in: path, required: true, schema: {type: string, pattern: "^[ -~]{1,256}$"}}]
      responses:
        "200":
          description: Newest first.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties: {records: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Record"}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get this relay's view of its group.
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        "401": {$ref: "#/components/responses/Error"}
  /v1/engines:
    get:
      operationId: listEngines
      summary: List the group's engines.
      responses:
        "200":
          description: The engines.
          content:
            application/json:
              schema:
                type: object
                required: [engines]
                properties: {engines: {type: array, items: {$ref: "#/components/schemas/Engine"}}}
        "401": {$ref: "#/components/responses/Error"}
  /v1/engines/{name}/drain:
    post:
      operationId: drainEngine
      summary: Start moving an engine's calls to other engines, and give it no new ones.
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Completion"}
        "307": {$ref: "#/components/responses/Redirect"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/engines/{name}/resume:
    post:
      operationId: resumeEngine
      summary: End a drain.
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Completion"}
        "307": {$ref: "#/components/responses/Redirect"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/switchover:
    post:
      operationId: requestSwitchover
      summary: Hand the active role to a standby.
      parameters: [{name: to, in: query, schema: {type: string}, description: Relay name; by default the first standby}]
      responses:
        "200": {$ref: "#/components/responses/Completion"}
        "307": {$ref: "#/components/responses/Redirect"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/recover:
    post:
      operationId: recoverGroup
      summary: Continue a group without its silent voters.
      responses:
        "200": {$ref: "#/components/responses/Completion"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error", description: The group has an active or enough voters.}
  /v1/groups:
    get:
      operationId: listGroups
      summary: List the groups, or only the one that owns an SBC media address.
      parameters: [{name: address, in: query, schema: {type: string, format: ipv4}}]
      responses:
        "200":
          description: The groups.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties: {groups: {type: array, items: {$ref: "#/components/schemas/Group"}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
  /v1/groups/{group}/gone:
    post:
      operationId: declareGroupGone
      summary: End the claims of another group, whose hosts are stopped.
      parameters: [{name: group, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 65535}}]
      responses:
        "200": {$ref: "#/components/responses/Completion"}
        "307": {$ref: "#/components/responses/Redirect"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error", description: The group still answers.}
        "503": {$ref: "#/components/responses/Refusal"}
  /v1/events:
    get:
      operationId: streamEvents
      summary: Stream this relay's events. The data of each is an Event, except that an overflow event has only dropped_event_count.
      responses:
        "200": {description: Server-sent events., content: {text/event-stream: {schema: {type: string}}}}
        "401": {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics.
      responses:
        "200": {description: The text exposition format., content: {text/plain: {schema: {type: string}}}}
        "401": {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: getHealth
      summary: Check that this relay is a serving active that has a live engine or makes direct calls, or a standby that could take over.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Health"}
  /:
    get:
      operationId: getStatusPage
      summary: Get the status page, which holds no data and asks for a token.
      security: []
      responses:
        "200": {description: The page., content: {text/html: {schema: {type: string}}}}
  /status.js:
    get:
      operationId: getStatusScript
      summary: Get the script of the status page.
      security: []
      responses:
        "200": {description: The script., content: {text/javascript: {schema: {type: string}}}}

components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer, description: The read-only token grants GET only.}

  responses:
    Call:
      description: The call.
      headers: {ETag: {schema: {type: string}}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Call"}}}
    Completion:
      description: The command took effect.
      content: {application/json: {schema: {type: object, required: [result], properties: {result: {const: ok}}}}}
    Health:
      description: The relay's health.
      content:
        application/json:
          schema:
            type: object
            required: [healthy, role]
            properties: {healthy: {type: boolean}, role: {$ref: "#/components/schemas/Role"}}
    Error:
      description: The request failed.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Redirect:
      description: This relay is not the active. Repeat the request at Location.
      headers: {Location: {schema: {type: string}}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Refusal:
      description: The group cannot serve the request now.
      headers: {Retry-After: {schema: {type: integer}}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    NewCall:
      allOf: [{$ref: "#/components/schemas/CallFields"}]
      required: [legs, service]
      properties:
        legs: {items: {required: [remote], anyOf: [{required: [codec]}, {required: [opaque]}]}}
        service: {required: [type]}
      # Only a bridge has opaque legs.
      if: {properties: {service: {properties: {type: {enum: [echo, prompt]}}}}}
      then: {properties: {legs: {items: {properties: {opaque: {const: null}}}}}}
    CallFields:
      type: object
      additionalProperties: false
      properties:
        legs:
          type: array
          description: A bridge may have three further pairs of legs, which are opaque. Null removes one of those legs.
          minItems: 1
          maxItems: 8
          items: {oneOf: [{$ref: "#/components/schemas/LegFields"}, {type: "null"}]}
        service: {$ref: "#/components/schemas/Service"}
        cost: {type: integer, minimum: 1, maximum: 1000000}
        priority: {enum: [normal, emergency]}
        route: {enum: [auto, engine], description: "With auto, a bridge that needs no service gets no engine."}
        request_order: {type: integer, minimum: 0, maximum: 18446744073709551615}
    LegFields:
      type: object
      additionalProperties: false
      properties:
        remote: {type: string, examples: ["198.18.0.10:4000"]}
        remote_rtcp: {type: [string, "null"]}
        codec: {enum: [PCMU, PCMA, G722, G729, AMR-WB, opus]}
        payload_type: {type: integer, minimum: 0, maximum: 127, description: "64 to 95 are refused, except 95 for DTMF without rtcp_mux."}
        dtmf_payload_type: {type: integer, minimum: 0, maximum: 127, description: "64 to 95 are refused, except 95 for DTMF without rtcp_mux."}
        format_parameters: {type: string, maxLength: 256}
        other_codecs: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Codec"}}
        sent_codecs: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Codec"}}
        ptime_ms: {type: integer, minimum: 5, maximum: 120}
        direction: {enum: [sendrecv, sendonly, recvonly, inactive]}
        rtcp_mux: {type: boolean}
        shares_endpoint: {type: boolean}
        opaque:
          enum: [audio, video, text, image, application, null]
          description: The media type of a pair of legs whose datagrams pass unchanged. Null returns the first pair to RTP.
        label: {type: string, maxLength: 256}
        block_dtmf: {type: boolean, description: The relay drops the RFC 4733 events that the SBC sends.}
        block_media: {type: boolean, description: The relay drops all other RTP that the SBC sends.}
        playback: {oneOf: [{$ref: "#/components/schemas/PlaybackFields"}, {type: "null", description: Stops the playback.}]}
        digits: {$ref: "#/components/schemas/DigitFields"}
    PlaybackFields:
      type: object
      description: Plays a file to a leg of a bridge. Requires a PATCH whose If-Match is not `*`.
      additionalProperties: false
      required: [file]
      properties:
        file: {type: string, minLength: 1, maxLength: 512, description: A path inside the engines' prompt directory.}
        repeat_count: {type: integer, minimum: 0, maximum: 4294967295, description: "0 is unlimited. The default is 1, or 0 with a duration."}
        repeat_duration_ms: {type: integer, minimum: 0, maximum: 4294967295, description: "Unless it is 0, no repetition starts after this long."}
        start_position_ms: {type: integer, minimum: 0, maximum: 536870911}
    DigitFields:
      type: object
      description: Queues digits for a leg of a bridge. Requires a PATCH whose If-Match is not `*`.
      additionalProperties: false
      required: [keys]
      properties:
        keys: {type: string, pattern: "^[0-9*#A-Da-d]{1,32}$"}
        duration_ms: {type: integer, minimum: 100, maximum: 5000, default: 250}
        pause_ms: {type: integer, minimum: 100, maximum: 5000, default: 100}
        volume: {type: integer, minimum: 0, maximum: 63, default: 8, description: In -dBm0.}
    Codec:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string, examples: [PCMA, telephone-event]}
        payload_type: {type: integer, minimum: 0, maximum: 127, description: "64 to 95 are refused, except 95 for DTMF without rtcp_mux."}
        clock_rate: {type: integer, minimum: 1000, maximum: 192000}
        channel_count: {type: integer, minimum: 0, maximum: 255}
        format_parameters: {type: string}
    Service:
      type: object
      additionalProperties: false
      properties:
        type: {enum: [echo, bridge, prompt], description: A bridge has two legs per stream; the others have one.}
        prompt: {type: string, maxLength: 255}
        loop: {type: boolean}
        record: {type: boolean}
        recording_paused: {type: boolean, description: Has no effect without `record`. A response has it only if it is true.}
        engine_parameters: {type: string, maxLength: 1024}
    CallSummary:
      type: object
      additionalProperties: false
      required: [id, version, engine, legs]
      properties:
        id: {type: string}
        version: {type: integer}
        engine: {type: [string, "null"], description: Null while the call is direct or unpinned.}
        legs:
          type: array
          items: {type: object, required: [local], properties: {local: {type: string}, ssrc: {type: integer}}}
    Call:
      type: object
      additionalProperties: false
      required: [id, version, engine, legs, service, cost, priority, age_ms]
      properties:
        id: {type: string}
        version: {type: integer}
        engine: {type: [string, "null"]}
        legs: {type: array, items: {$ref: "#/components/schemas/Leg"}}
        service: {$ref: "#/components/schemas/Service"}
        cost: {type: integer}
        priority: {enum: [normal, emergency]}
        route: {enum: [auto, engine]}
        direct: {type: boolean, description: The media goes from leg to leg. The engine is then null.}
        request_order: {type: integer}
        age_ms: {type: integer}
        engine_error: {type: string, description: Present while the call has no audio because its engine refuses it.}
        recording_incomplete:
          type: boolean
          description: Present if an engine could not write some packets, or if the call has more files than `recordings` can list.
        recordings:
          type: array
          description: The files of a call that is or was recorded, oldest first. Each is on the host of its engine.
          maxItems: 256
          items:
            type: object
            additionalProperties: false
            required: [engine, path]
            properties:
              engine: {type: string}
              path: {type: string}
    Leg:
      type: object
      additionalProperties: false
      required: [local, remote, codec, detached]
      properties:
        local: {type: string}
        ssrc: {type: integer, description: Only the first two legs have one. It is unused while they are opaque.}
        remote: {type: [string, "null"], description: "Null until an ng call is answered, and after a stream is removed."}
        remote_rtcp: {type: [string, "null"]}
        codec: {type: string}
        payload_type: {type: integer}
        dtmf_payload_type: {type: integer}
        format_parameters: {type: string}
        other_codecs: {type: array, items: {$ref: "#/components/schemas/Codec"}}
        sent_codecs: {type: array, items: {$ref: "#/components/schemas/Codec"}}
        ptime_ms: {type: integer}
        direction: {enum: [sendrecv, sendonly, recvonly, inactive]}
        rtcp_mux: {type: boolean}
        shares_endpoint: {type: boolean}
        opaque: {type: string, description: The media type of an opaque leg. Its codec fields are unused.}
        label: {type: string}
        block_dtmf: {const: true}
        block_media: {const: true}
        playback:
          type: object
          description: Present until the playback has ended.
          additionalProperties: false
          properties:
            file: {type: string}
            repeat_count: {type: integer}
            repeat_duration_ms: {type: integer}
            start_position_ms: {type: integer}
            start_age_ms: {type: integer, description: The call's age_ms at the start. Absent until an engine has opened the file.}
            file_duration_ms: {type: integer, description: Likewise.}
        digits:
          type: object
          description: Present until the last queued digit and its pause have ended.
          additionalProperties: false
          properties:
            keys: {type: string}
        detached: {type: boolean, description: A newer call has taken the remote endpoint.}
        statistics: {$ref: "#/components/schemas/Statistics"}
    Statistics:
      type: object
      description: RTP between the relays and the SBC. Loss, jitter and MOS of the RTP to the SBC start with sent_.
      additionalProperties: false
      properties:
        received_packet_count: {type: integer}
        received_byte_count: {type: integer}
        lost_packet_count: {type: integer}
        jitter_ms: {type: number, description: The latest value.}
        loss_percent: {type: number}
        mean_jitter_ms: {type: number}
        max_jitter_ms: {type: number}
        mos: {type: number}
        rtcp_packet_count: {type: integer}
        wrong_source:
          type: string
          description: An endpoint other than `remote` that has sent RTP for 2 s, while `remote` has sent nothing
        sent_packet_count: {type: integer}
        sent_loss_percent: {type: number}
        sent_mean_jitter_ms: {type: number}
        sent_max_jitter_ms: {type: number}
        sent_mos: {type: number}
        receiver_report:
          type: object
          description: The SBC's latest RTCP report on the RTP sent to it.
          additionalProperties: false
          properties:
            expected_packet_count: {type: integer}
            lost_packet_count: {type: integer}
            jitter_ms: {type: number}
        round_trip_ms: {type: number, description: The mean between the relay and the SBC.}
    Record:
      type: object
      additionalProperties: false
      required: [id, key, group, relay, role, start_time, end_time, duration_ms, cause, engine, legs]
      properties:
        id: {type: string}
        key: {type: string, description: Unique among calls and the same on every relay.}
        group: {type: integer}
        relay: {type: string}
        role: {enum: [active, standby]}
        start_time: {type: string, format: date-time}
        end_time: {type: string, format: date-time}
        duration_ms: {type: integer}
        cause: {enum: [api_delete, ng_delete, idle_timeout, unknown]}
        measured_since: {type: string, format: date-time}
        priority: {enum: [normal, emergency]}
        takeover_count: {type: integer}
        engine_failure_count: {type: integer}
        engine: {type: [string, "null"]}
        previous_engines:
          type: array
          maxItems: 16
          items:
            type: object
            additionalProperties: false
            properties: {engine: {type: string}, end_time: {type: string, format: date-time}, failed: {type: boolean}}
        metadata: {type: string}
        recording_incomplete: {$ref: "#/components/schemas/Call/properties/recording_incomplete"}
        recordings: {$ref: "#/components/schemas/Call/properties/recordings"}
        legs:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              tag: {type: [string, "null"]}
              label: {type: [string, "null"]}
              local: {type: string}
              remote: {type: [string, "null"]}
              codec: {type: [string, "null"]}
              opaque: {type: string}
              ssrc: {type: integer}
              detached: {type: boolean}
              statistics: {$ref: "#/components/schemas/Statistics"}
    Role: {enum: [active, standby, joining, table_lost]}
    Status:
      type: object
      additionalProperties: false
      required: [name, group, role, epoch, serving, call_count, active, standbys, joining, engines, failovers]
      properties:
        name: {type: string}
        group: {type: integer}
        role: {$ref: "#/components/schemas/Role"}
        epoch: {type: integer}
        feature_level: {type: integer, description: Every voter of the group runs a release of at least this level.}
        serving: {type: boolean, description: This relay is the active and forwards media.}
        call_count: {type: integer}
        direct_call_count: {type: integer}
        unpinned_call_count: {type: integer}
        free_slot_count: {type: integer, description: Free virtual port pairs.}
        admissible_cost: {type: integer, description: Cost units still available to calls of normal priority.}
        active: {type: [string, "null"]}
        standbys: {type: array, items: {type: string}}
        unhealthy_standbys: {type: array, items: {type: string}, description: Standbys that could not take over or forward media now.}
        joining: {type: array, items: {type: string}}
        disk_error: {type: [string, "null"], description: Why this relay cannot store its vote or its journal.}
        relays:
          type: array
          description: The configured relays of the group, this one first.
          items: {type: object, additionalProperties: false, properties: {name: {type: string}, api_url: {type: string}}}
        voters: {type: array, items: {$ref: "#/components/schemas/Voter"}}
        quorum: {$ref: "#/components/schemas/Quorum"}
        engines: {type: array, items: {$ref: "#/components/schemas/Engine"}}
        fleet: {$ref: "#/components/schemas/Fleet"}
        counters: {type: object, additionalProperties: {type: integer}, description: Totals since the relay started.}
        failovers: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Event"}, description: Newest first.}
    Fleet:
      type: object
      additionalProperties: false
      properties:
        synchronized: {type: boolean, description: False while the other groups have yet to repeat their claims.}
        claim_count: {type: integer}
        pending_leg_count: {type: integer, description: Legs that are mute until their claims are granted again.}
        groups:
          type: array
          description: The other groups with an address. Only the active lists them.
          items:
            type: object
            additionalProperties: false
            properties: {id: {type: integer}, state: {enum: [up, silent, gone]}, same_configuration: {type: boolean}}
    Voter:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        state: {enum: [voting, joining, disk_failed, unreachable], description: A joining voter answers but has no vote yet.}
        listed: {type: boolean, description: Its journal has every committed change.}
        omitted: {type: boolean, description: It is a voter that the file of a running relay omits.}
        control_reachable: {type: boolean}
        media_reachable: {type: boolean}
        round_trip_ms: {type: number}
    Quorum:
      type: object
      additionalProperties: false
      properties:
        has_quorum: {type: boolean, description: A majority of the voters answers this relay.}
        tolerated_voter_failures: {type: integer, description: Answering voters beyond a majority.}
        survives:
          type: object
          description: Whether the group would have an active after each failure. A host is one control address.
          additionalProperties: false
          properties:
            active: {type: boolean}
            any_host: {type: boolean}
            control_network: {type: boolean}
    Engine:
      type: object
      additionalProperties: false
      required: [name, up, connected, draining, capacity, quota, load, call_count]
      properties:
        name: {type: string}
        failure_domain: {type: string}
        media_address: {type: string}
        up: {type: boolean}
        connected: {type: boolean}
        draining: {type: boolean}
        capacity: {type: integer, description: Cost units for all groups together.}
        quota: {type: integer, description: Cost units granted to this group.}
        load: {type: integer, description: Cost units that this group uses.}
        call_count: {type: integer}
    Event:
      type: object
      additionalProperties: false
      required: [type, time, epoch, subject, cause, call_count, duration_ms]
      properties:
        type: {enum: [takeover, step_down, engine_up, engine_down, repin, call_reaped, call_detached, call_reattached,
                      call_wrong_source, call_unpinned, call_failed, call_ended]}
        time: {type: string, format: date-time}
        epoch: {type: integer}
        subject: {type: string, description: The call identifier or engine name.}
        cause: {type: string}
        call_count: {type: integer}
        duration_ms: {type: integer, description: From the failed node's last sign of life to the commit.}
        record: {$ref: "#/components/schemas/Record", description: Only in call_ended.}
    Group:
      type: object
      additionalProperties: false
      required: [group, prefixes, api_urls]
      properties:
        group: {type: integer}
        address: {type: [string, "null"], description: "Its first virtual IP, if the groups exchange claims."}
        prefixes: {type: array, items: {type: string}}
        api_urls: {type: array, items: {type: string}}
    Error:
      type: object
      additionalProperties: false
      required: [code, error]
      properties:
        code:
          enum: [invalid, too_large, unauthorized, forbidden, unknown_path, not_found, conflict, deleted,
                 version_mismatch, wrong_group, not_active, no_standby, no_capacity, no_ports, engine_refused, timeout,
                 claim_unavailable,
                 overloaded, internal]
        error: {type: string, description: Names the field and the value at fault.}
        owner: {$ref: "#/components/schemas/Group"}
