package dev.firth.wire;

/**
 * What a share's rows were made for. A table's revision rises with each change of its schemas or
 * its partition spec, and an owner takes new rows only for the revision that it has.
 *
 * @param revision from a client, the one by whose column names it encoded the rows, or 0 if it was
 *     given them encoded. From a node, the one under which it has checked them.
 * @param specId the partition spec that a node has checked the rows against, or {@link #NO_SPEC}
 * @param schemaChecksum from a client, the one that came with the schema of the rows, or 0. A table
 *     that is restored from a backup gives its revisions and schema IDs out again. From a node,
 *     which needs none, this is the {@link #senderLiveSecond}.
 */
public record Basis(int revision, int specId, Claim claim, int schemaChecksum) {
  public static final int NO_SPEC = -1;
  public static final Basis NONE = new Basis(0, NO_SPEC, Claim.NEW);

  /** What the owner is to do with a share whose ID is new to it. The order is that on the wire. */
  public enum Claim {
    /** Take it, unless the table has a later revision. */
    NEW,
    /** Turn it back. Its rows no longer fit the table, and can only be a duplicate. */
    REPEAT
  }

  public Basis(int revision, int specId, Claim claim) {
    this(revision, specId, claim, 0);
  }

  /** Whether a node has checked the rows. */
  public boolean checked() {
    return specId != NO_SPEC;
  }

  public Basis as(Claim other) {
    return new Basis(revision, specId, other, schemaChecksum);
  }

  /** When the node that forwards the share was last known to be live, or 0 if it does not say. */
  public int senderLiveSecond() {
    return checked() ? schemaChecksum : 0;
  }

  public Basis sentByNodeLiveAt(int second) {
    return new Basis(revision, specId, claim, second);
  }

  public Basis withChecksum(int ofSchema) {
    return new Basis(revision, specId, claim, ofSchema);
  }
}
