package dev.firth.server.status;

/** The descriptions of the counters that a node's status has by name. */
final class CounterHelp {
  private CounterHelp() {}

  /** It is empty for a counter that is not described here, which a test forbids. */
  static String of(String counter) {
    return switch (counter) {
      case "writes" -> "Writes that this node has logged as an owner, one for each bucket.";
      case "write_bytes" -> "The size of the rows that this node has logged.";
      case "duplicates" -> "Writes that were acknowledged again, as their IDs were known.";
      case "bundles" -> "Batches of writes of many keys that this node has coordinated.";
      case "bundles_aborted" ->
          "Bundles that were undone and sent again, mostly as an owner failed.";
      case "proposals_turned_away" -> "This node's proposed bundles that an owner had no room for.";
      case "forwarded" -> "Writes that this node has passed on to their buckets' owners.";
      case "detoured" ->
          "Writes that were sent through the store, as their owner was out of reach.";
      case "overload_refusals" -> "Writes that were told to retry, as this node had no room.";
      case "segments" -> "Segments that this node has put into its log.";
      case "flushed_files" -> "Parquet files that were written of this node's logged rows.";
      case "flushed_bytes" -> "The size of the Parquet files written of this node's logged rows.";
      case "follower_reads" -> "Reads by offset that this node has served, Kafka's among them.";
      case "follower_log_bytes" -> "Rows that followers got before they were committed.";
      case "follower_file_bytes" -> "Rows that followers got from Parquet files.";
      case "follower_refusals" -> "Reads by offset that were told to retry, for lack of room.";
      case "takeovers" -> "Takeovers of failed nodes that this node has finished.";
      case "buckets_moved" -> "Buckets that this node has handed on in planned moves.";
      case "incarnations" -> "Times that this process has joined. Above 1, it has been fenced.";
      case "commits" -> "New versions of tables that this node has committed.";
      case "commit_conflicts" -> "Swaps of a table's head that this node lost, and tried again.";
      case "commit_failovers" -> "Times that this node turned from a committer to the next.";
      case "committer_changes" -> "Times that this node became a table's committer after another.";
      case "commit_holds" -> "Times that streams' commits were held back for an engine's commit.";
      case "manifest_merges" -> "Times that a table's manifests were merged into fewer.";
      case "metadata_written_on_load" -> "Iceberg metadata files that were written for readers.";
      case "garbage_deleted" -> "Tables' objects that were deleted, as no version needs them.";
      case "compactions" -> "Merges of small files that this node has committed.";
      case "compactions_delegated" -> "Merges that this node has planned and given to another.";
      case "compactions_lost" -> "Merges that were dropped, as their files had changed meanwhile.";
      case "compacted_files" -> "Files that this node's merges have replaced.";
      case "compacted_bytes" -> "The size of the files that this node's merges have written.";
      case "latest_rounds" -> "Versions of tables' latest rows that this node has made.";
      case "latest_rebuilds" -> "Times that latest rows were gathered from their whole source.";
      case "latest_searches" ->
          "Times that a source was searched for keys whose latest rows had gone.";
      case "erased_rows" -> "Rows that this node has removed from files for erasures.";
      case "aged_out_files" ->
          "Files that were removed, as their rows had outlived their retention.";
      case "store_throttled_requests" -> "Requests that the store answered with 'slow down'.";
      default -> "";
    };
  }
}
