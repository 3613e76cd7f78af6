package dev.firth.tables.catalog;

import java.util.List;
import java.util.Optional;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.view.ImmutableViewVersion;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewVersion;
import org.jspecify.annotations.Nullable;

/**
 * Applies a commit's updates to a view. The ID -1 names the schema or version that the commit added
 * last, but Iceberg's builder forgets an addition that equals one which the view has.
 */
final class ViewUpdates {
  private static final int LAST_ADDED = -1;

  private final ViewMetadata base;
  private final ViewMetadata.Builder next;
  private @Nullable Schema lastSchema;
  private @Nullable ViewVersion lastVersion;

  private ViewUpdates(ViewMetadata base) {
    this.base = base;
    this.next = ViewMetadata.buildFrom(base);
  }

  static ViewMetadata apply(ViewMetadata base, List<MetadataUpdate> updates) {
    ViewUpdates view = new ViewUpdates(base);
    updates.forEach(view::apply);
    return view.next.build();
  }

  private void apply(MetadataUpdate update) {
    switch (update) {
      case MetadataUpdate.AddSchema add -> {
        lastSchema = add.schema();
        next.addSchema(lastSchema);
      }
      case MetadataUpdate.AddViewVersion add -> {
        lastVersion = withKnownSchema(add.viewVersion());
        next.addVersion(lastVersion);
      }
      case MetadataUpdate.SetCurrentViewVersion set
          when set.versionId() == LAST_ADDED
              && lastVersion instanceof ViewVersion version
              && base.schemasById().get(version.schemaId()) instanceof Schema known ->
          next.setCurrentVersion(version, known);
      default -> update.applyTo(next);
    }
  }

  private ViewVersion withKnownSchema(ViewVersion version) {
    return Optional.ofNullable(version.schemaId() == LAST_ADDED ? lastSchema : null)
        .flatMap(added -> base.schemas().stream().filter(added::sameSchema).findFirst())
        .<ViewVersion>map(
            known ->
                ImmutableViewVersion.builder().from(version).schemaId(known.schemaId()).build())
        .orElse(version);
  }
}
