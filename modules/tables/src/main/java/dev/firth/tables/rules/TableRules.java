package dev.firth.tables.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.rows.ColumnPaths;
import dev.firth.rows.StreamLayout;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RetryableValidationException;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** What every table must look like, whoever creates or changes it. */
public final class TableRules {
  private static final int WIDEST_TRUNCATED_INT = 1 << 30;
  private static final int FORMAT_VERSION = 2;
  private static final List<String> PATH_PROPERTIES =
      List.of(TableProperties.WRITE_DATA_LOCATION, TableProperties.WRITE_METADATA_LOCATION);

  private TableRules() {}

  /**
   * A UUID for the next table under a name. Half of it is a hash of the other half, the name and
   * the generation. An engine that staged a table sends the UUID back with its commit, and so
   * cannot make one that shares the files and buckets of another.
   */
  public static UUID uuid(TableName name, long generation, long random) {
    long high = (random & ~0xf000L) | 0x4000L;
    String text = name + "/" + generation + "/" + high;
    return new UUID(high, UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits());
  }

  public static String location(String root, UUID uuid) {
    String prefix = root + Keys.table(uuid);
    return prefix.substring(0, prefix.length() - 1);
  }

  /** The metadata of an empty table, before {@link #admit}. */
  public static TableMetadata empty(String root, UUID uuid, NewTable table, SortOrder order) {
    return judge(
        () ->
            TableMetadata.buildFrom(
                    TableMetadata.newTableMetadata(
                        table.schema(),
                        table.spec(),
                        order,
                        location(root, uuid),
                        table.properties()))
                .assignUUID(uuid.toString())
                .build());
  }

  /**
   * Checks a table's next metadata, and adds what Firth keeps in every table.
   *
   * @param before null for a new table
   */
  public static TableMetadata admit(
      TableName name, String root, @Nullable TableMetadata before, TableMetadata after) {
    if (after.formatVersion() != FORMAT_VERSION) {
      throw invalid("Firth's tables have Iceberg format 2, not " + after.formatVersion());
    }
    if (before != null && !before.uuid().equals(after.uuid())) {
      throw invalid("A table's UUID cannot be changed");
    }
    String location = location(root, UUID.fromString(after.uuid()));
    if (!location.equals(after.location())) {
      throw invalid("The table's location must be " + location + ", not " + after.location());
    }
    for (String property : PATH_PROPERTIES) {
      if (after.properties().containsKey(property)) {
        throw invalid("The property " + property + " cannot be set: files stay under " + location);
      }
    }
    // A table that an earlier release let have the property can still be changed.
    String keyId = after.properties().get(TableProperties.ENCRYPTION_TABLE_KEY);
    if (keyId != null
        && (before == null
            || !keyId.equals(before.properties().get(TableProperties.ENCRYPTION_TABLE_KEY)))) {
      throw invalid(
          "The property %s cannot be set: Firth does not encrypt files. Use the store's server-side encryption"
              .formatted(TableProperties.ENCRYPTION_TABLE_KEY));
    }
    if (after.schema() == null || after.spec() == null) {
      throw invalid("The current schema and partition spec cannot be removed");
    }
    checkTransforms(after.spec());
    if (before == null || before.defaultSpecId() != after.defaultSpecId()) {
      checkSpec(after.spec());
      checkWidths(after.spec());
    }
    PortablePartitions.check(before, after);
    checkFieldIds(before, after);
    checkNewColumns(before, after.schema());
    ColumnPaths.check(before == null ? null : before.schema(), after.schema());
    if (before == null
        || !Objects.equals(
            before.properties().get(StreamRules.MIN_OWNERS_PROPERTY),
            after.properties().get(StreamRules.MIN_OWNERS_PROPERTY))) {
      StreamRules.checkMinOwners(after.properties());
    }
    Settings.checkNames(before == null ? Map.of() : before.properties(), after.properties());
    Expiry.check(after.properties());
    TableMetadata admitted = judge(() -> NameMappings.update(withStreams(name, before, after)));
    // Retention may name a column that has only now been added, such as a Kafka record's time.
    UpkeepRules.of(admitted.properties(), admitted.schema());
    if (before != null) {
      UpkeepRules.requireSameColumn(before, admitted);
    }
    return admitted;
  }

  /** Runs Iceberg's own checks, and turns what they throw into refusals. */
  public static <T> T judge(Supplier<T> work) {
    try {
      return work.get();
    } catch (CommitFailedException | RetryableValidationException e) {
      throw new FirthException(ErrorCode.CONFLICT, String.valueOf(e.getMessage()), e);
    } catch (FirthException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new FirthException(
          ErrorCode.INVALID, Objects.requireNonNullElse(e.getMessage(), e.toString()), e);
    }
  }

  /** Whether rows can be written under a spec. One that is not current may be any at all. */
  public static boolean isWritable(PartitionSpec spec) {
    try {
      checkTransforms(spec);
      checkSpec(spec);
      return true;
    } catch (FirthException _) {
      return false;
    }
  }

  /** Iceberg's library takes any text for a transform, and fails only when a row meets it. */
  private static void checkTransforms(PartitionSpec spec) {
    for (PartitionField field : spec.fields()) {
      if (field.transform() instanceof UnknownTransform) {
        throw invalid(
            "The partition field '%s' has the unknown transform '%s'"
                .formatted(field.name(), field.transform()));
      }
    }
  }

  /** Iceberg's library takes specs under which no file or manifest can be written. */
  static void checkSpec(PartitionSpec spec) {
    for (PartitionField field : spec.fields()) {
      if (spec.schema().findType(field.sourceId()) instanceof Type source
          && source.isNestedType()) {
        throw invalid(
            "The partition field '%s' must come from a primitive column".formatted(field.name()));
      }
    }
    try {
      EntryFormat.requireWritable(spec);
    } catch (RuntimeException e) {
      throw new FirthException(
          ErrorCode.INVALID,
          "No manifest can hold this partition spec. Its fields need IDs of their own, from 1000 up, and names that differ in Avro too: "
              + e.getMessage(),
          e);
    }
  }

  /** Iceberg's Java library adds a width to a remainder as ints, and its other libraries do not. */
  private static void checkWidths(PartitionSpec spec) {
    for (PartitionField field : spec.fields()) {
      String[] transform = field.transform().toString().split("[\\[\\]]", -1);
      if (transform[0].equals("truncate")
          && spec.schema().findType(field.sourceId()) instanceof Types.IntegerType
          && Integer.parseInt(transform[1]) > WIDEST_TRUNCATED_INT) {
        throw invalid(
            "The partition field '%s' may truncate an int to a width of at most %d"
                .formatted(field.name(), WIDEST_TRUNCATED_INT));
      }
    }
  }

  /** Engines merge all specs' fields by their IDs, and fail on two that differ. */
  private static void checkFieldIds(@Nullable TableMetadata before, TableMetadata after) {
    for (PartitionSpec spec : after.specs()) {
      if (before != null && before.spec(spec.specId()) != null) {
        continue;
      }
      for (PartitionField field : spec.fields()) {
        if (after.specs().stream()
            .flatMap(other -> other.fields().stream())
            .anyMatch(other -> clash(field, other))) {
          throw invalid(
              "The partition field '%s' has the ID %d, which a field of another column or transform has. Give it a new one"
                  .formatted(field.name(), field.fieldId()));
        }
      }
    }
  }

  private static boolean clash(PartitionField one, PartitionField other) {
    boolean alike =
        one.transform().isVoid()
            || other.transform().isVoid()
            || one.transform().toString().equals(other.transform().toString());
    return one.fieldId() == other.fieldId() && !(one.sourceId() == other.sourceId() && alike);
  }

  /** A column that a table already has is let be, so that the table can still be changed. */
  private static void checkNewColumns(@Nullable TableMetadata before, Schema schema) {
    for (NestedField field : new TreeMap<>(TypeUtil.indexById(schema.asStruct())).values()) {
      NestedField was = before == null ? null : before.schema().findField(field.fieldId());
      String name = schema.findColumnName(field.fieldId());
      if (field.writeDefault() != null && (was == null || was.writeDefault() == null)) {
        throw invalid("Column '" + name + "' has a default, which Iceberg format 2 lacks");
      }
      if (was == null
          && field.type() instanceof Types.DecimalType decimal
          && decimal.precision() < Math.max(1, decimal.scale())) {
        throw invalid("Column '" + name + "' is a " + decimal + ", which Parquet cannot store");
      }
    }
  }

  private static TableMetadata withStreams(
      TableName name, @Nullable TableMetadata before, TableMetadata after) {
    if (before != null && StreamRules.buckets(before.properties()) > 0) {
      return StreamRules.evolve(name, before, after);
    }
    if (StreamRules.buckets(after.properties()) > 0) {
      return StreamRules.start(name, after, !after.snapshots().isEmpty());
    }
    if (after.properties().containsKey(StreamLayout.BUCKETS_PROPERTY)) {
      throw invalid(
          StreamLayout.BUCKETS_PROPERTY
              + " needs "
              + StreamLayout.KEY_PROPERTY
              + " too, or firth.bucketing=producer");
    }
    return after;
  }

  private static FirthException invalid(String message) {
    return new FirthException(ErrorCode.INVALID, message);
  }
}
