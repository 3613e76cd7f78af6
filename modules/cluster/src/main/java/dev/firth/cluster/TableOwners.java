package dev.firth.cluster;

import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Optional;

/** The HTTP address of the owner of each of a table's buckets, where there is one. */
public record TableOwners(TableRef table, List<Optional<String>> urls) {}
