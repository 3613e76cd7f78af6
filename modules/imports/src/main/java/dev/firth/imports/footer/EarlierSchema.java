package dev.firth.imports.footer;

import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;

/** An earlier schema says what names mean. It must not narrow a value that now has room. */
public final class EarlierSchema {
  private EarlierSchema() {}

  /** The earlier schema, under its own ID, with each column that has been widened as it is now. */
  public static Schema widened(Schema earlier, Schema now) {
    Map<Integer, Type> wider = new HashMap<>();
    for (int id : earlier.idToName().keySet()) {
      if (now.findType(id) instanceof Type.PrimitiveType type
          && TypeUtil.isPromotionAllowed(earlier.findType(id), type)) {
        wider.put(id, type);
      }
    }
    return new Schema(earlier.schemaId(), TypeUtil.replaceFieldTypes(earlier, wider).columns());
  }
}
