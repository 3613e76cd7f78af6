package dev.firth.bench;

/** One of several equal parts of some work: that of a process, or of one of its threads. */
public record Slice(int index, int count) {
  public Slice {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("Shards are 0/n to n-1/n, not " + index + "/" + count);
    }
  }

  /** Parses {@code index/count}. */
  public static Slice parse(String text) {
    if (!text.matches("\\d{1,6}/\\d{1,6}")) {
      throw new IllegalArgumentException("A shard is written as 2/8, not as " + text);
    }
    int slash = text.indexOf('/');
    return new Slice(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  public boolean has(int item) {
    return item % count == index;
  }

  /** One of this slice's own equal parts. */
  public Slice part(int part, int parts) {
    return new Slice(index + part * count, count * parts);
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
