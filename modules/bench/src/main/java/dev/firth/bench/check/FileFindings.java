package dev.firth.bench.check;

/**
 * What reading every row of a data file showed.
 *
 * @param placements for each bucket, where the file's rows put their shares; see {@link Placement}
 * @param userBytes the size of its values, as throughput counts them
 */
public record FileFindings(
    int table, String path, Coverage coverage, long[][] placements, long userBytes) {}
