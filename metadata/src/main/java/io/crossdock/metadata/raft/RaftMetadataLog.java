package io.crossdock.metadata.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.metadata.CommandParts;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterConfig.StartupMode;
import io.crossdock.metadata.MetadataCommand;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataStore;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.raft.RaftMessage.AppendCommand;
import io.crossdock.metadata.raft.RaftMessage.GetLogLineage;
import io.crossdock.metadata.raft.RaftMessage.GetReadState;
import io.crossdock.metadata.raft.RaftMessage.LeaderReply;
import io.crossdock.metadata.raft.RaftMessage.LeaderState;
import io.crossdock.metadata.raft.RaftMessage.RaftCall;
import io.crossdock.metadata.raft.RaftMessage.RaftCallPart;
import io.crossdock.metadata.raft.RaftMessage.ReadState;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.rpc.Response;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata log on Ratis. A follower forwards commands to the leader. A read costs any master
 * one round trip; see {@link QuorumRead}.
 */
public final class RaftMetadataLog implements MetadataLog, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMetadataLog.class);
  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(
          UUID.nameUUIDFromBytes("crossdock-metadata".getBytes(StandardCharsets.UTF_8)));
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int MAX_COMMAND_BYTES = 8 << 20;
  static final SizeInBytes MAX_ENTRY_SIZE = SizeInBytes.valueOf(MAX_COMMAND_BYTES + 65_536);

  /** Every master holds several copies of a change while it applies it. */
  private static final long MAX_CHANGE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, MAX_COMMAND_BYTES, 1 << 30);

  private final MasterConfig config;
  private volatile Predicate<MetadataTransaction> commitGuard = _ -> true;
  private final Transport transport;
  private final MetadataStore store = new MetadataStore();
  private final DiskProbe diskProbe = new DiskProbe();
  private final RecoveryGuard guard = new RecoveryGuard();
  private final ReplicaGroup replicas;
  private final StorageSynchronizer storage;
  private final StorageRepair repair;
  private final TransportServerRpc serverRpc;
  private final Map<String, BatchedRequest<ReadState>> peerStateRequests =
      new ConcurrentHashMap<>();
  private final RaftServer server;
  private final RaftServer.Division division;
  private final CallAssembler callAssembler = new CallAssembler();
  private final AtomicReference<@Nullable Throwable> writeFailure = new AtomicReference<>();
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** Platform threads, because sessions that plan queries can occupy every carrier thread. */
  private final ExecutorService raftCallExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-call-", 1).daemon().factory());

  private volatile boolean closed;

  /**
   * Starts the replica, which joins the group in the background.
   *
   * @param snapshotInterval the number of log entries between snapshots
   */
  public RaftMetadataLog(
      MasterConfig config, Transport transport, BlobStore blobStore, int snapshotInterval)
      throws IOException {
    this.config = config;
    this.transport = transport;
    RecoveryWitness witness = new RecoveryWitness(config, blobStore);
    replicas = new ReplicaGroup(config, transport, store, guard, witness);
    Path directory = config.dataDirectory().resolve("raft");
    storage = new StorageSynchronizer(directory);
    repair = new StorageRepair(new StorageFiles(directory));
    serverRpc =
        new TransportServerRpc(
            transport,
            replicas,
            witness,
            guard,
            new RefillGuard(guard, new StorageFiles(directory)),
            storage,
            diskProbe);
    if (config.masters().size() == 1
        && config.startupMode() == StartupMode.JOIN
        && !Files.exists(directory)) {
      throw new IOException(
          "%s has no metadata log, and the startup mode is not CREATE_CLUSTER"
              .formatted(directory));
    }

    Parameters parameters = new Parameters();
    parameters.put(TransportRpcType.SERVER_RPC_KEY, serverRpc, TransportServerRpc.class);
    RaftServer.Builder builder =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.name()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, ReplicaGroup.buildPeers(config.masters())))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(buildProperties(directory, snapshotInterval))
            .setParameters(parameters);
    server = startOrDiscardLog(builder, directory);
    division = server.getDivision(GROUP_ID);
    replicas.start(division);
    transport.registerHandler(RaftMessage.class, this::handleMessage);
    // Fewer masters have no quorum without this one.
    diskProbe.startWrites(
        config.dataDirectory(), () -> replicas.getVoters().listNames().size() >= 3);
  }

  public ReplicaGroup getReplicas() {
    return replicas;
  }

  /** A damaged or incomplete log is a lost disk, which the guard and the other masters repair. */
  private RaftServer startOrDiscardLog(RaftServer.Builder builder, Path directory)
      throws IOException {
    try {
      repair.repairFiles();
      if (new SingleVoterCheck(config, transport, new StorageFiles(directory)).isLogOutdated()) {
        Path outdatedDirectory =
            directory.resolveSibling("raft-outdated-" + Instant.now().toEpochMilli());
        LOGGER.warn(
            "The metadata log precedes the addition of the other masters. Moving it to {} and copying theirs",
            outdatedDirectory);
        Files.move(directory, outdatedDirectory);
      }
      return startServer(builder);
    } catch (IOException | RuntimeException e) {
      boolean isCorrupt =
          Throwables.getCausalChain(e).stream()
              .anyMatch(cause ->
                  cause instanceof ChecksumException || cause instanceof CorruptedFileException);
      if (!isCorrupt || config.masters().size() < 3 || config.startupMode() != StartupMode.JOIN) {
        throw new IOException(
            "could not open the metadata log in %s: %s".formatted(directory, e.getMessage()), e);
      }
      Path corruptDirectory =
          directory.resolveSibling(
              StorageRepair.CORRUPT_DIRECTORY_PREFIX + Instant.now().toEpochMilli());
      LOGGER.error(
          "The metadata log is corrupt. Moving it to {} and copying it from the other masters",
          corruptDirectory,
          e);
      Files.move(directory, corruptDirectory);
      return startServer(builder);
    }
  }

  private RaftServer startServer(RaftServer.Builder builder) throws IOException {
    RaftServer started =
        builder
            .setStateMachine(
                new MetadataStateMachine(
                    store, repair, cause -> writeFailure.compareAndSet(null, cause)))
            .build();
    try {
      started.start();
      return started;
    } catch (IOException | RuntimeException e) {
      started.close();
      store.importImage(new MetadataStore().createImage());
      throw e;
    }
  }

  private static RaftProperties buildProperties(Path directory, int snapshotInterval) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toTimeDuration(1000));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toTimeDuration(1600));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toTimeDuration(200));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toTimeDuration(600));
    RaftServerConfigKeys.Rpc.setSleepTime(properties, toTimeDuration(200));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toTimeDuration(2000));
    // By default Ratis shuts down after a pause of one minute. A resumed master must rejoin.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    RaftServerConfigKeys.Read.setOption(properties, RaftServerConfigKeys.Read.Option.LINEARIZABLE);
    // Ratis only waits until its commit index is applied. QuorumRead confirms the leadership,
    // because a deposed leader passes both of Ratis's checks (journal/linearizable-reads.md).
    RaftServerConfigKeys.Read.setLeaderHeartbeatCheckEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotInterval);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    // Ratis purges whole segments, and caches closed ones on the heap.
    RaftServerConfigKeys.Log.setSegmentSizeMax(
        properties, SizeInBytes.valueOf(2L * MAX_COMMAND_BYTES));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    RaftServerConfigKeys.Log.setPurgeGap(properties, snapshotInterval);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(MAX_COMMAND_BYTES + 131_072));
    return properties;
  }

  private static TimeDuration toTimeDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }

  private void handleMessage(RaftMessage message, MessageContext context) {
    if (closed) {
      return;
    }
    switch (message) {
      case GetReadState _ -> sendReply(getReadState(), context);
      case AppendCommand _ ->
          executor.execute(() -> sendReply(appendLocally(context.getPayload()), context));
      case RaftMessage.GetReplicaStatus _ ->
          raftCallExecutor.execute(() -> context.reply(replicas.getLocalStatus()));
      case GetLogLineage _ -> context.reply(replicas.getLogLineage());
      case RaftCall call -> serveCall(call, context.getPayload(), context);
      case RaftCallPart part ->
          callAssembler
              .addPart(context.getConnection().getRemoteAddress(), part, context.getPayload())
              .ifPresentOrElse(
                  payload -> serveCall(part.call(), payload, context),
                  () -> context.reply(part.call()));
    }
  }

  private void serveCall(RaftCall call, byte[] payload, MessageContext context) {
    raftCallExecutor.execute(() -> {
      try {
        context.reply(call, ByteBuffer.wrap(serverRpc.serveCall(server, call.method(), payload)));
      } catch (IOException | RuntimeException e) {
        context.replyFailure(e);
      }
    });
  }

  private static void sendReply(CompletableFuture<?> result, MessageContext context) {
    result.whenComplete((reply, failure) -> {
      if (failure == null) {
        context.reply(reply);
      } else {
        context.replyFailure(failure);
      }
    });
  }

  @Override
  public MetadataSnapshot getLocalSnapshot() {
    return store.getSnapshot();
  }

  @Override
  public MetadataSnapshot readSnapshot() {
    return callLeader(this::readFromQuorum)
        .orElseThrow(() ->
            new QueryException(
                SqlState.CANNOT_CONNECT_NOW,
                "master %s cannot reach a quorum of masters".formatted(config.name())));
  }

  private MetadataSnapshot readFromQuorum(String leaderName)
      throws ExecutionException, TimeoutException, InterruptedException {
    Voters voters = replicas.getVoters();
    Set<String> names = new HashSet<>(List.of(config.name(), leaderName));
    if (!voters.hasQuorum(names)) {
      names.addAll(voters.listNames());
    }
    names.remove(config.name());
    Map<String, CompletableFuture<ReadState>> replies = new HashMap<>();
    for (String name : names) {
      NodeAddress address = getAddress(name);
      replies.put(
          name,
          peerStateRequests
              .computeIfAbsent(name, _ -> new BatchedRequest<>(() -> requestReadState(address)))
              .requestReply());
    }
    replies.put(config.name(), getReadState());
    waitForIndex(waitForResult(QuorumRead.findReadIndex(replies)));
    return store.getSnapshot();
  }

  private CompletableFuture<ReadState> requestReadState(NodeAddress address) {
    return transport
        .getReservedConnection(address)
        .request(Lane.CONTROL, new GetReadState(), ReadState.class, ATTEMPT_TIMEOUT)
        .thenApply(Response::message);
  }

  /** Fails for a leader whose addition this replica has not yet received. */
  private NodeAddress getAddress(String masterName) throws ExecutionException {
    NodeAddress address = replicas.findAddress(masterName);
    if (address == null) {
      throw new ExecutionException(
          new IOException("master %s has no known address".formatted(masterName)));
    }
    return address;
  }

  /** Does not block. */
  private CompletableFuture<ReadState> getReadState() {
    // The request can be for a lost master that had the address of this new one.
    long currentTerm =
        replicas.getLogPosition().isEmpty()
            ? Long.MAX_VALUE
            : Math.max(division.getInfo().getCurrentTerm(), guard.getTermBound());
    // A ready leader has applied an entry of its own term. Its current term can already be that of
    // its successor, because Ratis changes the term before the role.
    long appliedTerm = division.getStateMachine().getLastAppliedTermIndex().getTerm();
    return isLeader()
        ? submitLocally(RaftClientRequest.readRequestType(), new byte[0])
            .thenApply(reply ->
                new ReadState(
                    currentTerm, new LeaderState(appliedTerm, reply.index(), replicas.getVoters())))
        : CompletableFuture.completedFuture(new ReadState(currentTerm, null));
  }

  /**
   * {@code guard} precedes each commit, and can block and add reads and writes. Its result false
   * counts as a conflict.
   */
  public void setCommitGuard(Predicate<MetadataTransaction> guard) {
    commitGuard = guard;
  }

  @Override
  public boolean commit(MetadataTransaction transaction) {
    if (transaction.isGuarded() && !commitGuard.test(transaction)) {
      return false;
    }
    byte[] command = encodeEntry(transaction.buildCommand(UUID.randomUUID().toString()));
    return callLeader(leaderName -> appendCommand(leaderName, command))
            .filter(outcome -> outcome != MetadataCommand.Outcome.EXPIRED)
            .orElseThrow(() ->
                new QueryException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the commit may or may not have happened: master %s got no confirmation from a quorum"
                        .formatted(config.name())))
        == MetadataCommand.Outcome.COMMITTED;
  }

  /**
   * Returns the log entry of {@code command}, after storing its parts if it is too large for one.
   */
  private byte[] encodeEntry(MetadataCommand command) {
    command
        .writes()
        .forEach(write ->
            checkSize(write.value() == null ? 0 : write.value().length, MAX_COMMAND_BYTES));
    byte[] encoded = RecordCodec.encode(command);
    if (encoded.length <= MAX_COMMAND_BYTES) {
      return encoded;
    }
    checkSize(encoded.length, MAX_CHANGE_BYTES);
    return RecordCodec.encode(CommandParts.storeParts(this, command, encoded));
  }

  private static void checkSize(int byteCount, long limitBytes) {
    if (byteCount > limitBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "metadata change of %d bytes exceeds the limit of %d bytes"
              .formatted(byteCount, limitBytes));
    }
  }

  private MetadataCommand.Outcome appendCommand(String leaderName, byte[] command)
      throws ExecutionException, TimeoutException, InterruptedException {
    LeaderReply reply =
        leaderName.equals(config.name())
            ? waitForResult(appendLocally(command))
            : transport
                .getConnection(getAddress(leaderName))
                .request(
                    Lane.CONTROL,
                    new AppendCommand(),
                    LeaderReply.class,
                    ATTEMPT_TIMEOUT,
                    ByteBuffer.wrap(command))
                .get()
                .message();
    waitForIndex(reply.index());
    return reply.outcome();
  }

  private CompletableFuture<LeaderReply> appendLocally(byte[] command) {
    return submitLocally(RaftClientRequest.writeRequestType(), command)
        .thenApplyAsync(
            reply -> {
              try {
                storage.syncChanges(division.getInfo().getCurrentTerm());
                return reply;
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            },
            executor);
  }

  /** One attempt of an idempotent operation that needs the leader. */
  private interface LeaderCall<T> {
    T runAttempt(String leaderName)
        throws ExecutionException, TimeoutException, InterruptedException;
  }

  /** Repeats {@code call} until it succeeds; empty after the operation timeout. */
  private <T> Optional<T> callLeader(LeaderCall<T> call) {
    long deadlineNanos = System.nanoTime() + OPERATION_TIMEOUT.toNanos();
    while (!closed && System.nanoTime() - deadlineNanos < 0) {
      try {
        Optional<String> leaderName = findLeaderName();
        if (leaderName.isPresent()) {
          return Optional.of(call.runAttempt(leaderName.get()));
        }
      } catch (ExecutionException | TimeoutException e) {
        LOGGER.debug("Retrying a call to the leader", e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        break;
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
    return Optional.empty();
  }

  private CompletableFuture<LeaderReply> submitLocally(
      RaftClientRequest.Type type, byte[] payload) {
    if (!isLeader()) {
      return CompletableFuture.failedFuture(
          new IOException("master %s is not the leader".formatted(config.name())));
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(GROUP_ID)
            .setCallId(nextCallId.incrementAndGet())
            .setMessage(Message.valueOf(ByteString.copyFrom(payload)))
            .setType(type)
            .build();
    try {
      // The server would pass the request to its division on another thread. A read
      // needs none, and it precedes every statement.
      return ((RaftClientAsynchronousProtocol) division)
          .submitClientRequestAsync(request)
          .thenApply(reply -> {
            if (!reply.isSuccess()) {
              throw new CompletionException(reply.getException());
            }
            return RecordCodec.decode(
                reply.getMessage().getContent().toByteArray(), LeaderReply.class);
          });
    } catch (IOException | RuntimeException e) {
      // Ratis throws unchecked exceptions too when it steps down during the call.
      return CompletableFuture.failedFuture(e);
    }
  }

  private void waitForIndex(long index)
      throws ExecutionException, TimeoutException, InterruptedException {
    for (long current = store.getSnapshot().getIndex();
        current < index;
        current = store.getSnapshot().getIndex()) {
      waitForResult(store.watchChange(current));
    }
  }

  private static <T> T waitForResult(CompletableFuture<T> future)
      throws ExecutionException, TimeoutException, InterruptedException {
    return future.get(ATTEMPT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the leader that this replica knows of. */
  public Optional<String> findLeaderName() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  /** Returns why this replica cannot use its log. It does not recover while it runs. */
  public Optional<IOException> findFailure() {
    Optional<IOException> refusal = replicas.findFailure();
    if (refusal.isPresent()) {
      return refusal;
    }
    Throwable cause = writeFailure.get();
    if (cause == null && division.getInfo().isAlive()) {
      return Optional.empty();
    }
    return Optional.of(
        new IOException(
            "the metadata log in %s has stopped%s"
                .formatted(config.dataDirectory(), cause == null ? "" : ": " + cause),
            cause));
  }

  @Override
  public CompletableFuture<Boolean> watchChange(long index) {
    return store.watchChange(index);
  }

  @Override
  public boolean isLeader() {
    return division.getInfo().isLeaderReady();
  }

  @Override
  public boolean isDiskStalled() {
    return diskProbe.isStalled();
  }

  @Override
  public void addListener(Consumer<MetadataSnapshot> listener) {
    store.addListener(listener);
  }

  @Override
  public void close() throws IOException {
    closed = true;
    replicas.close();
    diskProbe.close();
    server.close();
    executor.shutdown();
    raftCallExecutor.shutdown();
  }
}
