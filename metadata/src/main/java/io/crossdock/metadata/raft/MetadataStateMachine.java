package io.crossdock.metadata.raft;

import io.crossdock.metadata.MetadataCommand;
import io.crossdock.metadata.MetadataStore;
import io.crossdock.metadata.raft.RaftMessage.LeaderReply;
import io.crossdock.rpc.RecordCodec;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Applies Ratis's log to a {@link MetadataStore}, and saves and loads its snapshot files. */
final class MetadataStateMachine extends BaseStateMachine {
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final MetadataStore store;
  private final StorageRepair repair;
  private final Consumer<Throwable> failureListener;

  /**
   * Passes failed writes, after which Ratis keeps the replica running, to {@code failureListener}.
   */
  MetadataStateMachine(
      MetadataStore store, StorageRepair repair, Consumer<Throwable> failureListener) {
    this.repair = repair;
    this.store = store;
    this.failureListener = failureListener;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    StorageVerifier.verifyDigestFiles(raftStorage);
    storage.init(raftStorage);
    loadSnapshot();
    StorageVerifier.verifyLogFollowsSnapshot(raftStorage, getLastAppliedTermIndex().getIndex());
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    failureListener.accept(cause);
  }

  @Override
  public void pause() {
    getLifeCycle().transition(LifeCycle.State.PAUSING);
    getLifeCycle().transition(LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() throws IOException {
    loadSnapshot();
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    MetadataCommand command = decodeCommand(entry);
    MetadataCommand.Outcome outcome;
    try {
      outcome = store.applyCommand(entry.getIndex(), command);
    } catch (IllegalStateException e) {
      failureListener.accept(e);
      throw e;
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return buildReply(outcome);
  }

  @Override
  public CompletableFuture<Message> query(Message request) {
    return buildReply(MetadataCommand.Outcome.COMMITTED);
  }

  @Override
  public long takeSnapshot() throws IOException {
    try {
      return writeSnapshot();
    } catch (IOException e) {
      failureListener.accept(e);
      throw e;
    }
  }

  private long writeSnapshot() throws IOException {
    repair.checkConfigurationStored();
    TermIndex last = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(last.getTerm(), last.getIndex());
    Path temporary = file.toPath().resolveSibling("partial-image");
    Files.deleteIfExists(temporary);
    try (OutputStream output = Files.newOutputStream(temporary)) {
      RecordCodec.encodeTo(store.createImage(), output);
    }
    StorageSynchronizer.syncPath(temporary);
    MD5Hash digest = MD5FileUtil.computeMd5ForFile(temporary.toFile());
    // A snapshot without a digest is valid, unlike one with that of an earlier file of its name.
    Files.deleteIfExists(StorageRepair.getDigestFile(file.toPath()));
    Files.move(temporary, file.toPath(), StandardCopyOption.ATOMIC_MOVE);
    StorageRepair.writeDigest(file.toPath(), digest);
    // Ratis purges the log next, so the rename must be durable.
    StorageSynchronizer.syncPath(file.getParentFile().toPath());
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), last));
    return last.getIndex();
  }

  private CompletableFuture<Message> buildReply(MetadataCommand.Outcome outcome) {
    byte[] reply = RecordCodec.encode(new LeaderReply(outcome, store.getSnapshot().getIndex()));
    return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(reply)));
  }

  static MetadataCommand decodeCommand(LogEntryProto entry) {
    return RecordCodec.decode(
        entry.getStateMachineLogEntry().getLogData().toByteArray(), MetadataCommand.class);
  }

  static MetadataStore.Image readImage(Path snapshot) throws IOException {
    MD5Hash digest = StorageVerifier.readDigest(snapshot);
    if (digest != null && !digest.equals(MD5FileUtil.computeMd5ForFile(snapshot.toFile()))) {
      throw new CorruptedFileException(snapshot.toFile(), "its MD5 digest does not match");
    }
    try (InputStream input = Files.newInputStream(snapshot)) {
      return RecordCodec.decodeFrom(input, MetadataStore.Image.class);
    }
  }

  private void loadSnapshot() throws IOException {
    getLifeCycle()
        .startAndTransition(
            () -> {
              SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
              if (snapshot == null) {
                return;
              }
              store.importImage(readImage(snapshot.getFile().getPath()));
              setLastAppliedTermIndex(snapshot.getTermIndex());
            },
            IOException.class);
  }
}
