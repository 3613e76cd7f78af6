openapi: 3.1.0
info:
  title: Firth
  version: 0.7.0
  description: Any node serves every call. The Iceberg REST catalog, at /iceberg, has its own specification.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:8471
security:
  - token: []

paths:
  /api/tables:
    get:
      operationId: listTables
      summary: The tables on which the token has any scope
      responses:
        "200":
          description: Their names
          content:
            application/json:
              schema:
                type: object
                properties:
                  tables: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /api/tables/{table}:
    parameters: [$ref: "#/components/parameters/Table"]
    get:
      operationId: describeTable
      summary: What a client needs to encode and route rows
      parameters:
        - { name: earlier, in: query, schema: { type: boolean }, description: Whether to add `earlier_schemas` }
        - { name: former, in: query, schema: { type: string, format: uuid }, description: "An earlier table of this name that you wrote to. It adds `knows_former`." }
      responses:
        "200":
          description: The table as it is now
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: { type: string }
                  uuid: { type: string, format: uuid }
                  buckets: { type: integer }
                  key_field_id: { type: integer, description: "0 if the table has no key. Writes then go to bucket 0." }
                  inferred_columns: { type: boolean, description: Whether an import chose the types from a sample }
                  inferred_ids: { type: array, items: { type: integer }, description: 'If it did so only for the columns that it added, their field IDs' }
                  untyped_columns: { type: array, items: { type: integer }, description: The field IDs of columns that are strings only because an import found them empty }
                  empty_fields: { type: string, description: "The property `firth.empty-fields`, which places the cells of files without a header" }
                  knows_former: { type: boolean, description: "True if the `former` table was dropped, and false if a restore has removed it" }
                  former_dropped_ms_ago: { type: integer, description: "How long ago the `former` table was dropped, if it was" }
                  schema_id: { type: integer }
                  earlier_schemas: { type: array, items: { type: object }, description: "Up to 16 that stored some values otherwise, latest first. Absent if there are none" }
                  revision: { type: integer, description: Rises with each change of the schema or the partition spec }
                  schema:
                    type: object
                    description: An Iceberg schema. A renamed field also has `former-names`, which writers may still use. Its `checksum` tells it from another that has had its ID.
                  nodes:
                    type: array
                    description: Some of the live nodes
                    items:
                      type: object
                      properties:
                        url: { type: string }
                        flight_url: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /api/tables/{table}/writes:
    parameters: [$ref: "#/components/parameters/Table"]
    post:
      operationId: write
      summary: Adds rows, once for each ID
      description: On 429 or 503, send the same rows again with the same ID.
      parameters:
        - name: Idempotency-Key
          in: header
          description: The write ID, unless the table has `firth.write-ids=optional`. The form writer:number is the cheapest.
          schema: { type: string, maxLength: 256, description: At most 256 bytes of UTF-8, examples: ["robot-17:42"] }
        - name: tableUuid
          in: query
          description: If the table of this name has another UUID, the answer is 404.
          schema: { type: string, format: uuid }
        - name: id
          in: query
          description: The write's ID, in place of the header.
          schema: { type: string, maxLength: 256 }
        - name: Content-Encoding
          in: header
          schema: { enum: [gzip, zstd, identity] }
        - name: compare
          in: query
          description: Writes nothing. The answer is a duplicate, 422 for other rows, or 404 for a new ID.
          schema: { type: boolean, default: false }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf: [type: object, { type: array, items: { type: object } }]
          application/x-ndjson: {}
          application/vnd.apache.arrow.stream: {}
          application/x-protobuf: {}
          application/x-protobuf; delimited=true: {}
      responses:
        "200":
          description: The rows are durable
          content:
            application/json:
              schema:
                type: object
                properties:
                  id: { type: string }
                  parts:
                    type: array
                    items:
                      type: object
                      required: [bucket, epoch, rows, duplicate]
                      properties:
                        bucket: { type: integer }
                        epoch: { type: integer, format: int64 }
                        offset:
                          type: integer
                          format: int64
                          description: Of the first row. It may be absent for a duplicate.
                        rows: { type: integer }
                        duplicate: { type: boolean }
                  bad_rows:
                    type: array
                    description: The rows that were rescued. A refusal lists its bad rows in the same way.
                    items:
                      type: object
                      properties:
                        row: { type: integer, minimum: 1 }
                        column: { type: string }
                        message: { type: string }
                  crowded:
                    type: boolean
                    description: Present while other writes wait for room in one of its buckets.
        default: { $ref: "#/components/responses/Error" }

  /api/tables/{table}/written:
    parameters: [$ref: "#/components/parameters/Table"]
    post:
      operationId: written
      summary: Which write IDs have been durably accepted
      description: An ID may have been used for other rows. To compare them, send the write with `compare=true`. Given no key or bucket, it asks the home of each ID.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: { type: array, maxItems: 10000, items: { type: string } }
                key: { type: [string, number], description: "A bucket key, as in a JSON write, in place of the bucket" }
                bucket: { type: integer }
                buckets: { type: integer, description: "The N that the bucket was computed for. Needed with `bucket` once the table has been doubled" }
      responses:
        "200":
          description: An answer for each ID, in order
          content:
            application/json:
              schema:
                type: object
                properties:
                  written: { type: array, items: { type: boolean } }
        default: { $ref: "#/components/responses/Error" }

  /api/tables/{table}/erasures:
    parameters: [$ref: "#/components/parameters/Table"]
    get:
      operationId: listErasures
      summary: The 100 erasures that changed last
      responses:
        "200":
          description: The erasures
          content:
            application/json:
              schema:
                type: object
                properties:
                  erasures: { type: array, items: { $ref: "#/components/schemas/Erasure" } }
        default: { $ref: "#/components/responses/Error" }

  /api/tables/{table}/erasures/{id}:
    parameters:
      - $ref: "#/components/parameters/Table"
      - { name: id, in: path, required: true, schema: { type: string, pattern: '^\w[\w.-]{0,63}$' } }
    put:
      operationId: erase
      summary: Starts to remove rows from the table, its history and the store
      description: It can be repeated. Without `where`, the erasure must exist. All earlier versions expire.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                where: { type: array, minItems: 1, items: { type: string }, examples: [["robot=17"]], description: A row must meet them all }
                force: { type: boolean, description: "Drops the tags, branches, staged writes and uncommitted files in the way. It cannot be unset." }
      responses:
        "200": { $ref: "#/components/responses/Erasure" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: erasure
      summary: An erasure's progress
      responses:
        "200": { $ref: "#/components/responses/Erasure" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: cancelErasure
      summary: Stops an erasure. What it has removed stays removed.
      responses:
        "200": { $ref: "#/components/responses/Erasure" }
        default: { $ref: "#/components/responses/Error" }

  /api/tables/{table}/buckets:
    parameters: [$ref: "#/components/parameters/Table"]
    get:
      operationId: buckets
      summary: Each bucket's owner, and the first offset that is in no version yet
      parameters:
        - { name: wait_ms, in: query, description: How long to wait for a version with the row at `bucket` and `offset`, schema: { type: integer, default: 0, minimum: 0, maximum: 30000 } }
        - { name: bucket, in: query, schema: { type: integer, default: 0, minimum: 0 } }
        - { name: offset, in: query, schema: { type: integer, format: int64, default: 0, minimum: 0 } }
      responses:
        "200":
          description: The buckets
          content:
            application/json:
              schema:
                type: object
                properties:
                  uuid: { type: string, format: uuid }
                  committer: { type: [string, "null"] }
                  buckets:
                    type: array
                    items:
                      type: object
                      properties:
                        bucket: { type: integer }
                        epoch: { type: integer, format: int64 }
                        node: { type: string }
                        url: { type: string }
                        committed: { type: integer, format: int64 }
        default: { $ref: "#/components/responses/Error" }

  /api/tables/{table}/buckets/{bucket}/rows:
    parameters:
      - $ref: "#/components/parameters/Table"
      - { name: bucket, in: path, required: true, schema: { type: integer, minimum: 0 } }
    get:
      operationId: rows
      summary: A bucket's rows from an offset on, in order
      description: Needs the scope `read`. See follow.md.
      parameters:
        - { name: offset, in: query, required: true, description: "A number, `earliest` or `latest`", schema: { type: string } }
        - { name: wait_ms, in: query, description: How long to wait for the first row, schema: { type: integer, default: 0, minimum: 0, maximum: 30000 } }
        - { name: max_bytes, in: query, description: Of rows as they are stored. One row is given however large it is., schema: { type: integer, default: 1048576, minimum: 1, maximum: 8388608 } }
        - { name: table_uuid, in: query, description: Answer `not_found` if another table has the name, schema: { type: string, format: uuid } }
        - { name: stamp, in: query, description: The `Firth-Stamp` that came with the offset. The answer is `conflict` if a restore has undone a row below it. After a restore of a table with several buckets it always is; POST the whole position instead., schema: { type: string } }
      responses:
        "200":
          description: The rows, if any, with the table's current columns, `_bucket` and `_offset`
          headers:
            Firth-Next-Offset: { description: The offset to ask for next, schema: { type: integer, format: int64 } }
            Firth-End-Offset: { description: The bucket has come at least this far, schema: { type: integer, format: int64 } }
            Firth-Table-Uuid: { schema: { type: string, format: uuid } }
            Firth-Stamp: { schema: { type: string } }
            Firth-Buckets: { description: How many buckets the table has, schema: { type: integer } }
            Firth-Schema-Id: { schema: { type: integer } }
          content:
            application/x-ndjson: {}
            application/vnd.apache.arrow.stream: {}
        default: { $ref: "#/components/responses/Error" }

  /api/tables/{table}/rows:
    parameters: [$ref: "#/components/parameters/Table"]
    post:
      operationId: rowsOfManyBuckets
      summary: The next rows of up to 128 of the given buckets
      description: Needs the scope `read`. A bucket that a doubling made gives no rows while its parent's offset is below its `start`.
      parameters:
        - { name: wait_ms, in: query, description: How long to wait for the first row, schema: { type: integer, default: 0, minimum: 0, maximum: 30000 } }
        - { name: max_bytes, in: query, description: No bucket is added once the rows take so much as they are stored, schema: { type: integer, default: 4194304, minimum: 1, maximum: 8388608 } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [offsets]
              properties:
                table_uuid: { type: string, format: uuid, description: Answer `not_found` if another table has the name }
                stamp: { type: [string, "null"], description: As for one bucket }
                buckets: { type: integer, description: The last `Firth-Buckets`. It says that `offsets` is the whole position. After a restore only such a position or one of all buckets goes on. }
                offsets: { type: object, description: "By bucket. Null stands for its `start`.", additionalProperties: { type: [integer, "null"], format: int64 } }
      responses:
        "200":
          description: The rows, as for one bucket
          headers:
            Firth-Next-Offsets: { description: "JSON like `offsets`, for the buckets that have advanced", schema: { type: string } }
            Firth-Table-Uuid: { schema: { type: string, format: uuid } }
            Firth-Stamp: { schema: { type: string } }
            Firth-Buckets: { schema: { type: integer } }
            Firth-Schema-Id: { schema: { type: integer } }
          content:
            application/x-ndjson: {}
            application/vnd.apache.arrow.stream: {}
        default: { $ref: "#/components/responses/Error" }

  /api/tables/{table}/offsets:
    parameters: [$ref: "#/components/parameters/Table"]
    get:
      operationId: offsets
      summary: Where to start following each bucket
      description: Needs the scope `read`. From a time, some earlier rows may come first.
      parameters:
        - { name: at, in: query, description: "`earliest`, `latest` or an ISO 8601 time with a zone", schema: { type: string, default: latest } }
      responses:
        "200":
          description: The offsets
          content:
            application/json:
              schema:
                type: object
                properties:
                  stamp: { type: string, description: As `Firth-Stamp` }
                  uuid: { type: string, format: uuid }
                  buckets:
                    type: array
                    items:
                      type: object
                      properties:
                        bucket: { type: integer }
                        offset: { type: integer, format: int64 }
                        start: { type: integer, format: int64, description: "Where the bucket began: 0, unless a doubling made it or the table has reused a name" }
                        parent: { type: [integer, "null"], description: The bucket that had its keys below `start` }
        default: { $ref: "#/components/responses/Error" }

  /api/imports:
    get:
      operationId: listImports
      summary: Open imports, and then recent ones
      parameters:
        - { name: limit, in: query, schema: { type: integer, default: 100 } }
      responses:
        "200":
          description: The imports
          content:
            application/json:
              schema:
                type: object
                properties:
                  imports: { type: array, items: { $ref: "#/components/schemas/Import" } }
                  more: { type: boolean, description: Whether the limit left some out }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}:
    parameters: [$ref: "#/components/parameters/Import"]
    put:
      operationId: planImport
      summary: Opens an import
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [table, parts]
              properties:
                table: { type: string }
                parts: { type: integer, minimum: 1, maximum: 10000 }
                schema: { type: object, description: An Iceberg schema. Omit it if the table exists. }
                partition_spec: { type: object }
                properties: { type: object, additionalProperties: { type: string } }
                expected_rows: { type: integer, format: int64 }
                append: { type: boolean, description: Whether the table may have been loaded before }
                new_files: { type: boolean, description: Add to any table but only files that it has not had }
                replace: { type: string, enum: [table, partitions], description: The rows that it takes the place of }
                fingerprint: { type: string, description: Names the exact rows so that a repeat is refused }
                inputs: { type: array, items: {}, description: Any JSON for the worker of each part }
                input_pages: { type: array, items: { type: string }, description: "In the place of inputs, the names of their pages in order" }
                options: { description: Any JSON for all workers }
      responses:
        "200": { $ref: "#/components/responses/Import" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: importStatus
      summary: An import's state and missing parts
      responses:
        "200": { $ref: "#/components/responses/Import" }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/inputs:
    parameters: [$ref: "#/components/parameters/Import"]
    get:
      operationId: importInputs
      summary: One page of the inputs that the plan pinned, or 404 once an erasure has removed them
      parameters:
        - { name: page, in: query, schema: { type: integer }, description: From 0. Needed if there are several. }
      responses:
        "200": { description: "An object with the page's inputs (or null), the number of pages, and a digest that changes if the inputs are amended" }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{table}/input-pages:
    parameters: [$ref: "#/components/parameters/Table"]
    post:
      operationId: putInputPage
      summary: Stores the inputs of some consecutive parts, ahead of their plan or amendment
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [inputs]
              properties:
                inputs: { type: array, items: {}, minItems: 1 }
      responses:
        "200": { description: An object whose field page is the name for input_pages }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/amend:
    parameters: [$ref: "#/components/parameters/Import"]
    post:
      operationId: amendImport
      summary: Gives an open import other inputs for its missing parts, or a number of bad rows
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                inputs: { type: array, items: {}, description: "One value for each part, as in a plan" }
                input_pages: { type: array, items: { type: string }, description: As in a plan }
                max_bad_rows: { type: integer, format: int64 }
      responses:
        "200": { $ref: "#/components/responses/Import" }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/parts/{part}/bad-rows:
    parameters: [$ref: "#/components/parameters/Import", $ref: "#/components/parameters/Part"]
    put:
      operationId: setRowsAside
      summary: Keeps the rows that an attempt left out. Its report then counts them.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [attempt, rows]
              properties:
                attempt: { type: string }
                rows: { type: array, items: { type: object }, description: "Each has a file, a line, a reason and a text" }
      responses:
        "200": { description: They are kept }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: badRows
      summary: The rows that the winning attempt set aside
      responses:
        "200": { description: An object whose field rows is their list }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/parts/{part}/attempts:
    parameters: [$ref: "#/components/parameters/Import", $ref: "#/components/parameters/Part"]
    post:
      operationId: startAttempt
      summary: Gives a worker a folder of its own for one part's Parquet files
      responses:
        "200":
          description: The attempt
          content:
            application/json:
              schema:
                type: object
                properties:
                  attempt: { type: string }
                  location: { type: string }
                  input: { description: What the plan pinned for this part }
                  input_checksum: { type: integer, description: Only if the inputs have been amended }
                  max_bad_rows: { type: integer, format: int64 }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/parts/{part}:
    parameters: [$ref: "#/components/parameters/Import", $ref: "#/components/parameters/Part"]
    put:
      operationId: reportPart
      summary: Reports an attempt's files. The first complete attempt wins.
      parameters: [$ref: "#/components/parameters/ReportWait"]
      requestBody: { $ref: "#/components/requestBodies/Report" }
      responses:
        "200":
          description: Whether this attempt won
          content:
            application/json:
              schema:
                type: object
                properties:
                  accepted: { type: boolean }
        "202": { $ref: "#/components/responses/ReportProgress" }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/parts/{part}/files:
    parameters: [$ref: "#/components/parameters/Import", $ref: "#/components/parameters/Part"]
    post:
      operationId: handInFiles
      summary: Has some of an attempt's files checked and copied ahead of its report
      parameters: [$ref: "#/components/parameters/ReportWait"]
      requestBody: { $ref: "#/components/requestBodies/Report" }
      responses:
        "200":
          description: The report will not have to do these files
          content:
            application/json:
              schema:
                type: object
                properties:
                  files: { type: integer }
        "202": { $ref: "#/components/responses/ReportProgress" }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/parts/{part}/failure:
    parameters: [$ref: "#/components/parameters/Import", $ref: "#/components/parameters/Part"]
    put:
      operationId: reportFailure
      summary: Tells the status why a part could not be done
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [message], properties: { message: { type: string } } }
      responses:
        "200": { description: It is noted }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/workers/{name}:
    parameters:
      - $ref: "#/components/parameters/Import"
      - { name: name, in: path, required: true, schema: { type: string } }
    put:
      operationId: workerHeartbeat
      summary: Tells the status how far a worker is
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                parts_under_way: { type: number, description: The sum of the fractions done of unreported parts }
                parts_per_second: { type: number }
                stopped: { type: boolean }
      responses:
        "200": { description: It is noted }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{table}/sent-files:
    parameters: [$ref: "#/components/parameters/Table"]
    post:
      operationId: sentFiles
      summary: Notes files that are sent as streaming writes. Needs the scope write.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [aliases]
              properties:
                aliases: { type: array, maxItems: 1000, items: { type: string }, description: loaded-files then gives a file with one of these as changed }
                claim:
                  type: object
                  description: >-
                    Aliases to note in one step, unless the table has had one of its `aliases`. The outer `aliases` must then be empty.
                    It gets 503 while an import that has one of them has begun to commit and is still open.
                  required: [aliases, shared_aliases]
                  properties:
                    aliases: { type: array, maxItems: 1000, items: { type: string } }
                    shared_aliases: { type: array, maxItems: 10000, items: { type: string } }
      responses:
        "200":
          description: They are noted, unless the claim is lost
          content:
            application/json:
              schema: { type: object, properties: { won: { type: boolean, description: Only for a claim } } }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{table}/find-sent-files:
    parameters: [$ref: "#/components/parameters/Table"]
    post:
      operationId: findSentFiles
      summary: Which of some aliases sent-files has noted, or an import has left. Needs the scope write.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [aliases]
              properties:
                aliases: { type: array, maxItems: 1000, items: { type: string } }
      responses:
        "200":
          description: Those that the table has had
          content:
            application/json:
              schema: { type: object, properties: { aliases: { type: array, items: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{table}/loaded-files:
    parameters: [$ref: "#/components/parameters/Table"]
    post:
      operationId: loadedFiles
      summary: Which of some files a table has had
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [files]
              properties:
                files: { type: array, items: {}, description: URIs or absolute paths or objects with a uri }
      responses:
        "200":
          description: The answer
          content:
            application/json:
              schema:
                type: object
                properties:
                  loaded: { type: array, items: { type: integer }, description: Indexes into files }
                  changed: { type: array, items: { type: integer }, description: Those of them with another version }
                  imports: { type: integer, description: How many imports have committed to the table }
                  open: { type: array, items: { type: string }, description: The IDs of its open imports }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/commit:
    parameters: [$ref: "#/components/parameters/Import"]
    post:
      operationId: commitImport
      summary: Adds every part in one version. 409 while a part is missing, or after an abort.
      parameters:
        - { name: append, in: query, description: Overrules the plan's, schema: { type: boolean } }
        - { name: discard_streamed_rows, in: query, description: Lets it replace streamed rows, schema: { type: boolean } }
      responses:
        "200": { $ref: "#/components/responses/Import" }
        default: { $ref: "#/components/responses/Error" }

  /api/imports/{id}/abort:
    parameters: [$ref: "#/components/parameters/Import"]
    post:
      operationId: abortImport
      summary: Gives an import up. 409 after a commit.
      responses:
        "200": { $ref: "#/components/responses/Import" }
        default: { $ref: "#/components/responses/Error" }

  /api/status:
    get:
      operationId: nodeStatus
      summary: This node's members, counters, tables, buckets, handoffs and the damage that it has found
      responses:
        "200": { description: The node's status }
        default: { $ref: "#/components/responses/Error" }

  /api/cluster:
    get:
      operationId: clusterStatus
      summary: What the status page shows, for up to 64 nodes and 20 tables
      parameters:
        - { name: from, in: query, description: How many nodes to skip, schema: { type: integer } }
        - { name: filter, in: query, description: Text in a table's name in any case, schema: { type: string } }
      responses:
        "200": { description: "Nodes and their cells, tables, senders, consumer groups, open imports, handoffs, refusals and damage. Figures that are not `complete` are lower bounds." }
        default: { $ref: "#/components/responses/Error" }

  /api/access:
    get:
      operationId: accessRules
      summary: The cluster's revocations and rate limits
      responses: &access
        "200": { description: "All the rules, as the arrays `revocations` and `rates`" }
        default: { $ref: "#/components/responses/Error" }

  /api/access/revocations/{kind}/{name}:
    parameters:
      - { name: kind, in: path, required: true, schema: { enum: [id, key, subject, hold] } }
      - { name: name, in: path, required: true, schema: { type: string, maxLength: 256 } }
    put:
      operationId: revoke
      summary: Revokes the tokens that have this `jti`, `key` or `sub`
      requestBody:
        content:
          application/json:
            schema:
              properties:
                issued_before_ms: { type: integer, description: Tokens from this time on are good }
                until_ms: { type: integer, description: When the rule may be dropped }
      responses: *access
    delete:
      operationId: undoRevocation
      summary: Removes a revocation, or lifts `hold/restore` or `hold/upgrade`
      responses: *access

  /api/access/rates/{kind}/{name}:
    parameters:
      - { name: kind, in: path, required: true, schema: { enum: [key, subject, namespace] } }
      - { name: name, in: path, required: true, schema: { type: string, maxLength: 256 } }
    put:
      operationId: setRate
      summary: Limits the rows that each node takes. The name `*` sets the default.
      requestBody:
        content:
          application/json:
            schema: { required: [bytes_per_second], properties: { bytes_per_second: { type: integer } } }
      responses: *access
    delete:
      operationId: removeRate
      responses: *access

  /api/drain:
    post:
      operationId: drain
      summary: Has this node hand over its buckets, leave the cluster and exit
      responses:
        "200": { description: It holds nothing any more }
        default: { $ref: "#/components/responses/Error" }

  /api/upgrade:
    get:
      operationId: upgradeStatus
      summary: The cluster's level, each node's highest, and the order in which nodes may restart
      responses: &upgrade
        "200":
          description: The state of the upgrade
          content:
            application/json:
              schema:
                type: object
                properties:
                  level: { type: integer }
                  nodes:
                    type: array
                    items:
                      type: object
                      properties:
                        name: { type: string }
                        highest_level: { type: integer }
                  rounds:
                    description: Names of nodes. Those of one round may restart together.
                    type: array
                    items: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /api/upgrade/finish:
    post:
      operationId: finishUpgrade
      summary: Raises the level for good, or answers `conflict` while any node cannot follow
      responses: *upgrade

  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics
      responses:
        "200": { description: The metrics, content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Error" }

  /health:
    get:
      operationId: health
      summary: Whether the process is sound
      security: []
      responses:
        "200": { description: It is }
        "503": { description: "A thread has ended or direct memory is used up, so restart it" }

  /ready:
    get:
      operationId: ready
      summary: Whether the node takes writes
      security: []
      responses:
        "200": { description: It does }
        "503": { description: It is joining or draining or cannot reach the store }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, bearerFormat: JWT }

  parameters:
    Table:
      { name: table, in: path, required: true, description: namespace.table, schema: { type: string } }
    Import: { name: id, in: path, required: true, schema: { type: string } }
    Part: { name: part, in: path, required: true, schema: { type: integer, minimum: 0 } }
    ReportWait:
      name: wait_ms
      in: query
      description: After so long, answer with the progress. Without it, wait for the outcome.
      schema: { type: integer, minimum: 0, maximum: 60000 }

  requestBodies:
    Report:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [attempt, files]
            properties:
              attempt: { type: string }
              files: { type: array, items: { type: string } }
              partitions: { type: object, description: "By file and then by partition field, the values that statistics cannot show" }
              expected_rows: { type: integer, format: int64 }
              uncounted: { type: boolean, description: Needed if neither the report nor its plan has expected_rows }
              schema_id: { type: integer }
              check_pages: { type: boolean, default: true }
              bad_rows: { type: integer, format: int64 }
              input_checksum: { type: integer, description: As the attempt gave it }

  schemas:
    Erasure:
      type: object
      properties:
        id: { type: string }
        state: { enum: [starting, rewriting, expiring, deleting, erased, cancelled] }
        progress: { type: string }
        obstacles: { type: array, items: { type: string }, description: What a person must resolve before it can end. At most 20 are listed. }
        rows: { type: integer, format: int64 }
        files: { type: integer, format: int64 }
        through_version: { type: [integer, "null"], description: Rows streamed after this version stay }
        opened_ms: { type: integer, format: int64 }
        closed_ms: { type: [integer, "null"], format: int64 }
    Import:
      type: object
      properties:
        id: { type: string }
        table: { type: string }
        state: { enum: [open, committed, aborted] }
        parts: { type: integer }
        missing: { type: array, items: { type: integer } }
        bad_rows: { type: integer, format: int64 }
        parts_with_bad_rows: { type: array, items: { type: integer } }
        rows: { type: integer, format: int64 }
        files: { type: integer, format: int64 }
        bytes: { type: integer, format: int64 }
        version: { type: [integer, "null"], format: int64 }
        replaced_rows: { type: integer, format: int64 }
        progress: { type: number, minimum: 0, maximum: 1 }
        activity: { type: [string, "null"], enum: [running, ready, failed, idle, null] }
        workers: { type: integer }
        active_at: { type: string, format: date-time }
        seconds_left: { type: [integer, "null"] }
        error: { type: [object, "null"], description: "The part, message and time of the last failure" }
        schema: { type: object, description: The Iceberg schema that files must have }
        partition_spec: { type: object }
        options: { type: object, description: "The planner's own, as it gave them" }

  responses:
    Erasure:
      description: The erasure's status
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Erasure" }
    ReportProgress:
      description: The work goes on. Send the same request again, to any node.
      content:
        application/json:
          schema:
            type: object
            properties:
              files: { type: integer }
              checked: { type: integer }
              copied: { type: integer }
    Import:
      description: The import's status
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Import" }
    Error:
      description: A refusal. docs/reference.md lists the codes.
      content:
        application/json:
          schema:
            type: object
            properties:
              id: { type: string, description: The ID of a refused write }
              error:
                type: object
                properties:
                  code: { type: string }
                  retry: { type: boolean }
                  message: { type: string }
