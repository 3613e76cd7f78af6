/**
 * Writes that involve several buckets. The owner that receives them packs them into bundles, whose
 * parts all their owners log side by side. See docs/architecture.md.
 */
@NullMarked
package dev.firth.cluster.bundle;

import org.jspecify.annotations.NullMarked;
