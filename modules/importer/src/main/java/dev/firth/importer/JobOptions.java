package dev.firth.importer;

import dev.firth.client.ImportStatus;
import dev.firth.importer.text.ReadOptions;
import dev.firth.runtime.Json;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;

/**
 * What a plan tells its workers.
 *
 * @param importerFormat the version of this record, and of the rules by which ranges become
 *     records.
 * @param split whether a file may be read in pieces
 * @param settings a digest of the rest of the job, to tell a resumption from another job
 * @param bytes the size of all the inputs
 */
record JobOptions(
    int importerFormat, ReadOptions read, boolean split, String settings, long bytes) {
  static final int FORMAT = 1;

  static JobOptions of(ImportStatus status) {
    if (status.options().path("importer_format").asInt() != FORMAT) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Import " + status.id() + " was not planned by this version of 'firth import'");
    }
    return Json.MAPPER.convertValue(status.options(), JobOptions.class);
  }
}
