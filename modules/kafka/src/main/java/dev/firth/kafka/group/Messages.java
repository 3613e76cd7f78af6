package dev.firth.kafka.group;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;

/** What is done alike with all the requests that go to a group's coordinator. */
final class Messages {
  /** A request, or a part of one, that is for a single group. */
  record Part(String group, ApiMessage request) {}

  private Messages() {}

  /** A request for each group that this one names. */
  static List<Part> split(ApiMessage request, short version) {
    Stream<Part> parts =
        switch (request) {
          case JoinGroupRequestData one -> Stream.of(new Part(one.groupId(), one));
          case SyncGroupRequestData one -> Stream.of(new Part(one.groupId(), one));
          case HeartbeatRequestData one -> Stream.of(new Part(one.groupId(), one));
          case LeaveGroupRequestData one -> Stream.of(new Part(one.groupId(), one));
          case ConsumerGroupHeartbeatRequestData one -> Stream.of(new Part(one.groupId(), one));
          case OffsetCommitRequestData one -> Stream.of(new Part(one.groupId(), one));
          case OffsetDeleteRequestData one -> Stream.of(new Part(one.groupId(), one));
          case OffsetFetchRequestData one when version < OffsetFetchRequest.BATCH_MIN_VERSION ->
              Stream.of(new Part(one.groupId(), one));
          case OffsetFetchRequestData many ->
              many.groups().stream()
                  .map(
                      g ->
                          new Part(
                              g.groupId(), new OffsetFetchRequestData().setGroups(List.of(g))));
          case DescribeGroupsRequestData many ->
              many.groups().stream()
                  .map(
                      id ->
                          new Part(
                              id,
                              new DescribeGroupsRequestData()
                                  .setGroups(List.of(id))
                                  .setIncludeAuthorizedOperations(
                                      many.includeAuthorizedOperations())));
          case ConsumerGroupDescribeRequestData many ->
              many.groupIds().stream()
                  .map(
                      id ->
                          new Part(
                              id, new ConsumerGroupDescribeRequestData().setGroupIds(List.of(id))));
          case DeleteGroupsRequestData many ->
              many.groupsNames().stream()
                  .map(
                      id ->
                          new Part(id, new DeleteGroupsRequestData().setGroupsNames(List.of(id))));
          default ->
              throw new IllegalArgumentException(
                  "It is no request of a group: " + request.apiKey());
        };
    return parts.distinct().toList();
  }

  /** The answer to a request, from those to its parts. */
  static ApiMessage merge(ApiMessage request, List<ApiMessage> answers) {
    if (answers.size() == 1) {
      return answers.getFirst();
    }
    ApiMessage all = ApiKeys.forId(request.apiKey()).messageType.newResponse();
    answers.forEach(next -> add(all, next));
    return all;
  }

  private static void add(ApiMessage all, ApiMessage next) {
    switch (next) {
      case OffsetFetchResponseData one ->
          ((OffsetFetchResponseData) all).groups().addAll(one.groups());
      case DescribeGroupsResponseData one ->
          ((DescribeGroupsResponseData) all).groups().addAll(one.groups());
      case ConsumerGroupDescribeResponseData one ->
          ((ConsumerGroupDescribeResponseData) all).groups().addAll(one.groups());
      case DeleteGroupsResponseData one ->
          one.results()
              .forEach(
                  result -> ((DeleteGroupsResponseData) all).results().add(result.duplicate()));
      default -> throw new IllegalArgumentException("It is for one group: " + next.apiKey());
    }
  }

  /** The answer that refuses all of a request. */
  static ApiMessage refusal(ApiMessage request, short version, ApiException why) {
    ApiMessage answer = wrap(request, version).getErrorResponse(why).data();
    return answer instanceof ConsumerGroupHeartbeatResponseData beat
        ? beat.setErrorMessage(why.getMessage())
        : answer;
  }

  /** The library's class for a request, which knows how its versions differ. */
  static AbstractRequest wrap(ApiMessage request, short version) {
    return AbstractRequest.parseRequest(
            ApiKeys.forId(request.apiKey()),
            version,
            MessageUtil.toByteBufferAccessor(request, version))
        .request;
  }

  static byte[] encode(ApiMessage message, short version) {
    return MessageUtil.byteBufferToArray(
        MessageUtil.toByteBufferAccessor(message, version).buffer());
  }

  static ApiMessage decode(ApiMessage empty, byte[] bytes, short version) {
    empty.read(new ByteBufferAccessor(ByteBuffer.wrap(bytes)), version);
    return empty;
  }
}
