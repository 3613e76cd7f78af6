package dev.firth.standin.s3;

import dev.firth.standin.disk.Entry;
import dev.firth.standin.disk.Upload;
import io.netty.handler.codec.http.HttpContent;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Takes one request's body, on the connection's thread, and sees to the response. */
interface Receiver {
  /** The content is released after the call. */
  void content(HttpContent content);

  /** All the content has come. */
  void end();

  /** No more content will come, because the connection closed or a call here threw. */
  default void abort() {}

  /** Drops the body, then acts. */
  static Receiver discarding(Runnable atEnd) {
    return new Receiver() {
      @Override
      public void content(HttpContent content) {}

      @Override
      public void end() {
        atEnd.run();
      }
    };
  }

  /** Gathers a small body in memory. */
  static Receiver collecting(Body body, Consumer<byte[]> atEnd) {
    ByteBuffer bytes = ByteBuffer.allocate((int) body.length());
    return new Receiver() {
      @Override
      public void content(HttpContent content) {
        body.decode(content.content().nioBuffer(), bytes::put);
      }

      @Override
      public void end() {
        body.finish(false);
        atEnd.accept(bytes.array());
      }
    };
  }

  /** Streams a body to the disk. */
  static Receiver storing(
      Body body,
      Upload upload,
      Map<String, String> headers,
      Consumer<CompletableFuture<Entry>> atEnd) {
    return new Receiver() {
      @Override
      public void content(HttpContent content) {
        body.decode(content.content().nioBuffer(), upload::write);
      }

      @Override
      public void end() {
        body.finish(true);
        atEnd.accept(upload.finish(body.etag(), headers));
      }

      @Override
      public void abort() {
        upload.abort();
      }
    };
  }
}
