package dev.firth.standin.disk;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One name's new entry, or with none, its removal. */
record Change(String name, @Nullable Entry entry) {
  void write(DataOutputStream out) throws IOException {
    out.writeUTF(name);
    out.writeBoolean(entry != null);
    if (entry == null) {
      return;
    }
    out.writeInt(entry.files().size());
    for (BodyFile file : entry.files()) {
      out.writeLong(file.id);
      out.writeLong(file.size());
      out.writeLong(file.capacity);
    }
    out.writeUTF(entry.etag());
    out.writeLong(entry.modifiedMs());
    out.writeInt(entry.headers().size());
    for (Map.Entry<String, String> header : entry.headers().entrySet()) {
      out.writeUTF(header.getKey());
      out.writeUTF(header.getValue());
    }
  }

  static Change read(DataInputStream in, BodyFiles bodies) throws IOException {
    String name = in.readUTF();
    if (!in.readBoolean()) {
      return new Change(name, null);
    }
    List<BodyFile> files = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      files.add(new BodyFile(bodies, in.readLong(), in.readLong(), in.readLong()));
    }
    String etag = in.readUTF();
    long modifiedMs = in.readLong();
    Map<String, String> headers = new HashMap<>();
    for (int left = in.readInt(); left > 0; left--) {
      headers.put(in.readUTF(), in.readUTF());
    }
    return new Change(name, new Entry(List.copyOf(files), etag, modifiedMs, Map.copyOf(headers)));
  }
}
