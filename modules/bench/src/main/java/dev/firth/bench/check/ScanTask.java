package dev.firth.bench.check;

import java.util.List;

/**
 * Some of a table's data files, for one process to read.
 *
 * @param schema the table's Iceberg schema, as JSON
 */
public record ScanTask(int table, String schema, List<DataFileRef> files) {}
