package dev.firth.standin.disk;

import dev.firth.runtime.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A body that is written to files, and synced. */
final class FileUpload implements Upload {
  private final BodyFiles bodies;
  private final Executor blocking;
  private final List<BodyFiles.Room> rooms = new ArrayList<>(1);
  private FileChannel channel;
  private long bytesLeftInFile;
  private long bytesWithoutFile;

  FileUpload(BodyFiles bodies, long size, Executor blocking) throws IOException {
    this.bodies = bodies;
    this.blocking = blocking;
    bytesWithoutFile = size;
    channel = openNext();
  }

  @Override
  public void write(ByteBuffer bytes) {
    try {
      while (bytes.remaining() > bytesLeftInFile && bytesWithoutFile > 0) {
        int fits = (int) bytesLeftInFile;
        DurableFiles.writeFully(channel, bytes.slice(bytes.position(), fits));
        bytes.position(bytes.position() + fits);
        channel.close();
        channel = openNext();
      }
      bytesLeftInFile -= bytes.remaining();
      DurableFiles.writeFully(channel, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public CompletableFuture<Entry> finish(String etag, Map<String, String> headers) {
    return Futures.callOn(
        blocking,
        () -> {
          try {
            sync();
          } catch (IOException e) {
            abort();
            throw e;
          }
          List<BodyFile> files = rooms.stream().map(BodyFiles.Room::file).toList();
          return new Entry(files, etag, System.currentTimeMillis(), headers);
        });
  }

  @Override
  public void abort() {
    for (BodyFiles.Room room : rooms) {
      // A spare's name must be durable.
      if (room.isNew()) {
        room.file().forbidReuse();
      }
      room.file().release();
    }
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private FileChannel openNext() throws IOException {
    BodyFiles.Room room = bodies.roomFor(bytesWithoutFile);
    rooms.add(room);
    bytesLeftInFile = room.file().size();
    bytesWithoutFile -= bytesLeftInFile;
    return FileChannel.open(
        room.file().path(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private void sync() throws IOException {
    channel.force(false);
    channel.close();
    for (BodyFiles.Room slab : rooms.subList(0, rooms.size() - 1)) {
      DurableFiles.sync(slab.file().path());
    }
    if (rooms.getLast().isNew()) {
      DurableFiles.syncParent(rooms.getLast().file().path());
    }
  }
}
