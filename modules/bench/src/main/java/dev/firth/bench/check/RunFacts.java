package dev.firth.bench.check;

import java.util.List;

/**
 * What the judges of tables need to know of the run as a whole.
 *
 * @param importVersions for each import, the version that its commit reported, or -1
 */
public record RunFacts(Outages outages, List<Long> importVersions) {}
