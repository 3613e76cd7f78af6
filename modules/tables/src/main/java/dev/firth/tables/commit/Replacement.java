package dev.firth.tables.commit;

import dev.firth.tables.manifest.Manifest;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Manifests, written off the commit path, that take the place of others.
 *
 * @param removed the URIs of those others
 * @param deadline the highest counter of a head that may make the replacement
 */
public record Replacement(List<String> removed, List<Manifest> added, long deadline) {
  boolean appliesTo(List<Manifest> manifests, long counter) {
    return counter <= deadline
        && manifests.stream().map(Manifest::uri).collect(Collectors.toSet()).containsAll(removed);
  }
}
