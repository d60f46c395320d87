package io.crossdock.master;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;

/** A loopback server that serves one topic with one partition through the Kafka protocol. */
public final class StubKafkaBroker implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final String TOPIC = "events";
  private static final Map<ApiKeys, Integer> MAX_VERSIONS =
      Map.of(
          ApiKeys.API_VERSIONS,
          4,
          ApiKeys.METADATA,
          12,
          ApiKeys.LIST_OFFSETS,
          5,
          ApiKeys.OFFSET_FOR_LEADER_EPOCH,
          4,
          ApiKeys.DESCRIBE_CONFIGS,
          4,
          ApiKeys.FETCH,
          12);

  private final ServerSocket serverSocket =
      new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<SimpleRecord> records;

  /** All brokers of the cluster, by id. */
  private final List<StubKafkaBroker> replicas;

  private final Set<Integer> compactedOffsets = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Runnable> fetchAction = new AtomicReference<>(() -> {});
  private final AtomicReference<Runnable> fetchReplyAction = new AtomicReference<>(() -> {});
  private volatile long tombstoneRetentionMillis = 86_400_000;
  private volatile int leaderId;
  private volatile Uuid topicId = Uuid.randomUuid();
  private volatile long logStartOffset;
  private volatile int leaderEpoch = -1;
  private volatile int epochStartOffset = Integer.MAX_VALUE;
  private volatile int maxEndOffset = Integer.MAX_VALUE;
  private final AtomicInteger unknownEpochCount = new AtomicInteger();
  private volatile int unreplicatedRecordCount;
  private volatile boolean lacksTopic;
  private volatile boolean isSilent;
  private volatile Runnable offsetRequestAction = () -> {};
  private final AtomicInteger fetchCount = new AtomicInteger();

  public StubKafkaBroker() throws IOException {
    this(new CopyOnWriteArrayList<>(), new CopyOnWriteArrayList<>());
  }

  private StubKafkaBroker(List<SimpleRecord> records, List<StubKafkaBroker> replicas)
      throws IOException {
    this.records = records;
    this.replicas = replicas;
    replicas.add(this);
    Thread.startVirtualThread(this::acceptConnections);
  }

  /**
   * Adds an in-sync replica that reports itself as the leader of the next epoch. This broker
   * continues to report itself as the leader, without the records that are appended from now on.
   */
  public StubKafkaBroker startNextLeader() throws IOException {
    StubKafkaBroker next = new StubKafkaBroker(records, replicas);
    next.leaderId = replicas.indexOf(next);
    next.topicId = topicId;
    next.leaderEpoch = leaderEpoch + 1;
    maxEndOffset = records.size();
    return next;
  }

  /** Makes a stale broker report what {@code leader} reports. */
  public void followLeader(StubKafkaBroker leader) {
    leaderId = leader.leaderId;
    topicId = leader.topicId;
    setLeader(leader.leaderEpoch);
  }

  /** Returns the required options of {@code CREATE SOURCE}. */
  public String formatSourceOptions() {
    return "connector = 'kafka', topic = '%s', bootstrap_servers = '%s:%d'"
        .formatted(TOPIC, HOST, serverSocket.getLocalPort());
  }

  /** A client reports {@link Uuid#ZERO_UUID} for a broker without topic ids. */
  public void setTopicId(Uuid newTopicId) {
    topicId = newTopicId;
  }

  /** Appends one event for each of {@code ids}, as its field {@code id}. */
  public void appendEvents(int... ids) {
    for (int id : ids) {
      appendEvent("{\"id\": %d}".formatted(id));
    }
  }

  public void appendEvent(String json) {
    records.add(new SimpleRecord(0, json.getBytes(UTF_8)));
  }

  /** A null {@code json} is a tombstone. */
  public void appendChange(String key, @Nullable String json) {
    records.add(
        new SimpleRecord(0, key.getBytes(UTF_8), json == null ? null : json.getBytes(UTF_8)));
  }

  /** Removes records, and keeps the offsets of the others. */
  public void compactRecords(Integer... offsets) {
    compactedOffsets.addAll(List.of(offsets));
  }

  public void setTombstoneRetentionMillis(long millis) {
    tombstoneRetentionMillis = millis;
  }

  public void runBeforeNextFetch(Runnable action) {
    fetchAction.set(action);
  }

  /**
   * Runs {@code action} after the next reply with records has been computed, and before it is sent.
   */
  public void runAfterNextFetch(Runnable action) {
    fetchReplyAction.set(action);
  }

  /** Runs {@code action} after each reply to a request for offsets has been computed. */
  public void runAfterEachOffsetRequest(Runnable action) {
    offsetRequestAction = action;
  }

  /** While it is silent, the broker closes each connection instead of replying. */
  public void setSilent(boolean newIsSilent) {
    isSilent = newIsSilent;
  }

  /** Makes the log end {@code count} records after the high watermark. */
  public void setUnreplicatedRecordCount(int count) {
    unreplicatedRecordCount = count;
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  /** Makes this broker reply that the topic does not exist. */
  public void forgetTopic() {
    lacksTopic = true;
  }

  public void truncateLog(int endOffset) {
    records.subList(endOffset, records.size()).clear();
  }

  public void deleteRecordsBefore(long offset) {
    logStartOffset = offset;
  }

  /** Replies as the leader of {@code epoch}, to which all records then belong. */
  public void setLeader(int epoch) {
    setLeader(epoch, Integer.MAX_VALUE);
  }

  /** Replies as a leader of {@code epoch} that lacks the records from {@code endOffset} on. */
  public void setLeader(int epoch, int endOffset) {
    maxEndOffset = endOffset;
    leaderEpoch = epoch;
  }

  /** Makes {@code offset} the end of the epochs before the leader's. */
  public void setEpochStartOffset(int offset) {
    epochStartOffset = offset;
  }

  /** Returns the number of requests for the end of an epoch later than the leader's. */
  public int getUnknownEpochCount() {
    return unknownEpochCount.get();
  }

  public int getFetchCount() {
    return fetchCount.get();
  }

  private int getEndOffset() {
    return Math.min(records.size(), maxEndOffset);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = serverSocket.accept();
        Thread.startVirtualThread(() -> serveRequests(client));
      }
    } catch (IOException _) {
      // The broker is closed.
    }
  }

  private void serveRequests(Socket client) {
    try (client) {
      client.setTcpNoDelay(true);
      DataInputStream input = new DataInputStream(client.getInputStream());
      while (!serverSocket.isClosed()) {
        ByteBuffer request = ByteBuffer.wrap(input.readNBytes(input.readInt()));
        if (isSilent) {
          return;
        }
        RequestHeader header = RequestHeader.parse(request);
        ResponseHeader replyHeader = header.toResponseHeader();
        ByteBuffer reply =
            RequestUtils.serialize(
                replyHeader.data(),
                replyHeader.headerVersion(),
                createReply(header, new ByteBufferAccessor(request)),
                header.apiVersion());
        client.getOutputStream().write(Ints.toByteArray(reply.remaining()));
        Channels.newChannel(client.getOutputStream()).write(reply);
      }
    } catch (IOException | InterruptedException _) {
      // The client has closed its connection.
    }
  }

  private ApiMessage createReply(RequestHeader header, ByteBufferAccessor body)
      throws InterruptedException {
    return switch (header.apiKey()) {
      case API_VERSIONS -> listApiVersions();
      case METADATA -> describeCluster();
      case LIST_OFFSETS -> {
        ApiMessage offsets = listOffsets(new ListOffsetsRequestData(body, header.apiVersion()));
        offsetRequestAction.run();
        yield offsets;
      }
      case OFFSET_FOR_LEADER_EPOCH ->
          findEpochEnd(new OffsetForLeaderEpochRequestData(body, header.apiVersion()));
      case DESCRIBE_CONFIGS -> describeConfigs();
      case FETCH -> fetchRecords(new FetchRequestData(body, header.apiVersion()));
      default -> throw new UnsupportedOperationException("request " + header.apiKey());
    };
  }

  private static ApiMessage listApiVersions() {
    ApiVersionsResponseData reply = new ApiVersionsResponseData();
    MAX_VERSIONS.forEach((key, version) ->
        reply
            .apiKeys()
            .add(
                new ApiVersionsResponseData.ApiVersion()
                    .setApiKey(key.id)
                    .setMaxVersion(version.shortValue())));
    return reply;
  }

  private ApiMessage describeCluster() {
    MetadataResponseData reply = new MetadataResponseData().setClusterId("stub").setControllerId(0);
    List<Integer> replicaIds = IntStream.range(0, replicas.size()).boxed().toList();
    for (int id : replicaIds) {
      reply
          .brokers()
          .add(
              new MetadataResponseData.MetadataResponseBroker()
                  .setNodeId(id)
                  .setHost(HOST)
                  .setPort(replicas.get(id).serverSocket.getLocalPort()));
    }
    var topic = new MetadataResponseData.MetadataResponseTopic().setName(TOPIC).setTopicId(topicId);
    topic
        .partitions()
        .add(
            new MetadataResponseData.MetadataResponsePartition()
                .setLeaderId(leaderId)
                .setLeaderEpoch(leaderEpoch)
                .setReplicaNodes(replicaIds)
                .setIsrNodes(replicaIds));
    if (lacksTopic) {
      topic.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()).setPartitions(List.of());
    }
    reply.topics().add(topic);
    return reply;
  }

  private ApiMessage describeConfigs() {
    var retention =
        new DescribeConfigsResponseData.DescribeConfigsResourceResult()
            .setName(TopicConfig.DELETE_RETENTION_MS_CONFIG)
            .setValue(String.valueOf(tombstoneRetentionMillis))
            .setConfigSource(DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id());
    var topic =
        new DescribeConfigsResponseData.DescribeConfigsResult()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(TOPIC);
    return new DescribeConfigsResponseData()
        .setResults(List.of(topic.setConfigs(List.of(retention))));
  }

  private ApiMessage listOffsets(ListOffsetsRequestData request) {
    long timestamp = request.topics().getFirst().partitions().getFirst().timestamp();
    var partition = new ListOffsetsResponseData.ListOffsetsPartitionResponse();
    if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
      partition.setOffset(logStartOffset);
    } else if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
      boolean isOfConsumer = request.replicaId() == ListOffsetsRequest.CONSUMER_REPLICA_ID;
      partition
          .setOffset(getEndOffset() + (isOfConsumer ? 0 : unreplicatedRecordCount))
          .setLeaderEpoch(leaderEpoch);
    }
    var topic = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(TOPIC);
    return new ListOffsetsResponseData()
        .setTopics(List.of(topic.setPartitions(List.of(partition))));
  }

  private ApiMessage findEpochEnd(OffsetForLeaderEpochRequestData request) {
    int epoch = request.topics().iterator().next().partitions().getFirst().leaderEpoch();
    var partition = new OffsetForLeaderEpochResponseData.EpochEndOffset();
    if (epoch <= leaderEpoch) {
      partition
          .setLeaderEpoch(epoch)
          .setEndOffset(
              epoch < leaderEpoch ? Math.min(epochStartOffset, getEndOffset()) : getEndOffset());
    } else {
      unknownEpochCount.incrementAndGet();
    }
    var topic = new OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult().setTopic(TOPIC);
    var reply = new OffsetForLeaderEpochResponseData();
    reply.topics().add(topic.setPartitions(List.of(partition)));
    return reply;
  }

  private ApiMessage fetchRecords(FetchRequestData request) throws InterruptedException {
    fetchCount.incrementAndGet();
    fetchAction.getAndSet(() -> {}).run();
    long offset = request.topics().getFirst().partitions().getFirst().fetchOffset();
    int endOffset = getEndOffset();
    int[] unreadOffsets =
        IntStream.range((int) offset, endOffset)
            .filter(index -> !compactedOffsets.contains(index))
            .toArray();
    var partition =
        new FetchResponseData.PartitionData()
            .setHighWatermark(endOffset)
            .setLastStableOffset(endOffset)
            .setRecords(MemoryRecords.EMPTY);
    if (offset < logStartOffset) {
      partition.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
    } else if (unreadOffsets.length == 0) {
      Thread.sleep(request.maxWaitMs());
    } else {
      MemoryRecordsBuilder batch =
          MemoryRecords.builder(
              ByteBuffer.allocate(1024),
              RecordBatch.CURRENT_MAGIC_VALUE,
              Compression.NONE,
              TimestampType.CREATE_TIME,
              unreadOffsets[0],
              RecordBatch.NO_TIMESTAMP,
              leaderEpoch);
      for (int index : unreadOffsets) {
        batch.appendWithOffset(index, records.get(index));
      }
      partition.setRecords(batch.build());
      fetchReplyAction.getAndSet(() -> {}).run();
    }
    var topic = new FetchResponseData.FetchableTopicResponse().setTopic(TOPIC);
    return new FetchResponseData().setResponses(List.of(topic.setPartitions(List.of(partition))));
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
  }
}
