package dev.firth.bench.check;

import java.util.List;

/**
 * What reading every row of a data file showed.
 *
 * @param placements for each bucket, where the file's rows put their shares; see {@link Placement}
 * @param userBytes the size of its values, as throughput counts them
 * @param fetched false if the store may hold rows of it that could not be downloaded
 */
public record FileFindings(
    int table,
    String path,
    Coverage coverage,
    List<PackedLongs> placements,
    long userBytes,
    boolean fetched) {}
