package io.crossdock.faulttests.promises;

import static io.crossdock.faulttests.promises.FaultInjector.Direction.BOTH;
import static io.crossdock.faulttests.promises.FaultInjector.Direction.INBOUND;
import static io.crossdock.faulttests.promises.FaultInjector.Direction.OUTBOUND;
import static io.crossdock.faulttests.promises.FaultInjector.Phase.ALIGNMENT;
import static io.crossdock.faulttests.promises.FaultInjector.Phase.ANY;
import static io.crossdock.faulttests.promises.FaultInjector.Phase.LOG_COMMIT;
import static io.crossdock.faulttests.promises.FaultInjector.Phase.UPLOAD;

import com.google.common.base.Throwables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The fault sequences. Each runs on its own cluster; a seed chooses the nodes and the delays. */
enum FaultScenario {
  WORKER_CRASHES(1, 1) {
    @Override
    void injectFaults(FaultInjector faults) throws Exception {
      IsolatedNode worker = faults.chooseWorker();
      faults.killNode(worker, ALIGNMENT);
      faults.destroyNode(faults.chooseWorker(), UPLOAD);
      faults.restartWithOldDisk(worker, LOG_COMMIT);
      faults.destroyTwoWorkers();
      faults.killDuringRecovery(faults.chooseWorker());
      faults.corruptSegments();
      faults.fillDisk(faults.chooseWorker());
      faults.corruptLargeShuffle();
      faults.runWithoutFaults();
    }
  },

  WORKER_PARTITIONS(1, 1) {
    @Override
    void injectFaults(FaultInjector faults) throws Exception {
      faults.killTwoWorkersDuringUpload();
      faults.killTwoWorkersDuringUpload();
      faults.pauseNode(faults.chooseWorker(), UPLOAD);
      faults.isolateNode(faults.chooseWorker(), BOTH, ALIGNMENT);
      faults.isolateNode(faults.chooseWorker(), INBOUND, ANY);
      faults.isolateNode(faults.chooseWorker(), OUTBOUND, ANY);
      faults.cutWorkerLink();
      faults.cutLinks(faults.chooseWorker(), faults.findLeader());
      faults.cutLinks(faults.chooseWorker(), faults.chooseBlobStore());
    }
  },

  MASTER_CRASHES(1, 1) {
    @Override
    void injectFaults(FaultInjector faults) throws Exception {
      IsolatedNode leader = faults.findLeader();
      faults.killNode(leader, LOG_COMMIT);
      faults.destroyNode(faults.findLeader(), UPLOAD);
      faults.restartWithOldDisk(leader, ALIGNMENT);
      faults.restartWithCorruptLog(faults.chooseFollower());
      faults.killDuringRecovery(faults.findLeader());
      faults.fillDisk(faults.findLeader());
      faults.restartCluster(LOG_COMMIT, true);
      for (int index = 0; index < 3; index++) {
        faults.pauseDuringCheckpointCommit(faults.getMaster(index));
      }
    }
  },

  MASTER_PARTITIONS(1, 1) {
    @Override
    void injectFaults(FaultInjector faults) throws Exception {
      // A master that resumes in the middle of its commits must be fenced, whichever jobs it owned.
      for (int index = 0; index < 3; index++) {
        faults.pauseNode(faults.getMaster(index), UPLOAD);
      }
      faults.isolateNode(faults.findLeader(), BOTH, LOG_COMMIT);
      faults.isolateNode(faults.findLeader(), INBOUND, ANY);
      faults.isolateNode(faults.chooseFollower(), OUTBOUND, ANY);
      faults.cutLinks(faults.findLeader(), faults.chooseFollower());
      faults.resetLeaderConnections();
    }
  },

  STAGED_CHECKPOINTS(1, 1) {
    @Override
    void injectFaults(FaultInjector faults) throws Exception {
      faults.stageCheckpoints();
      faults.destroyNode(faults.chooseWorker(), UPLOAD);
      faults.killTwoWorkersDuringUpload();
      faults.killNode(faults.findLeader(), UPLOAD);
      faults.pauseNode(faults.chooseWorker(), UPLOAD);
      faults.fillDisk(faults.chooseWorker());
      faults.corruptStagedFiles();
      faults.destroyWorkersDuringStoreOutage(Duration.ofMinutes(2));
      faults.restartCluster(UPLOAD, false);
      faults.restartCluster(UPLOAD, true);
    }

    // The first source has outputs that cannot be computed again, so its job stages nothing.
    @Override
    String formatCreateSql(StreamOutput output) {
      return output == StreamOutput.WINDOW_TOTALS
          ? output.getCreateSql().replace("$first_source", "$third_source")
          : output.getCreateSql();
    }
  },

  BROKER_FAULTS(3, 1) {
    @Override
    void injectFaults(FaultInjector faults) throws Exception {
      faults.killNode(faults.chooseBroker(), ANY);
      faults.pauseNode(faults.chooseBroker(), ANY);
      faults.isolateNode(faults.chooseBroker(), BOTH, ANY);
      faults.destroyNode(faults.chooseBroker(), ANY);
      faults.restartCluster(UPLOAD, false);
      faults.resumeStaleBroker(faults.findEventLeader());
      faults.cutWorkersFromBroker(faults.findEventLeader());
    }
  },

  BLOB_STORE_FAULTS(1, 3) {
    @Override
    void injectFaults(FaultInjector faults) throws Exception {
      // Garage repairs replicas in the background, so a fault on another node would be a second
      // one.
      IsolatedNode node = faults.chooseBlobStore();
      faults.killNode(node, UPLOAD);
      faults.pauseNode(node, ANY);
      faults.isolateNode(node, OUTBOUND, ANY);
      faults.restartWithOldDisk(node, ANY);
      faults.restartCluster(UPLOAD, false);
    }
  };

  private final int brokerCount;
  private final int blobStoreCount;

  FaultScenario(int brokerCount, int blobStoreCount) {
    this.brokerCount = brokerCount;
    this.blobStoreCount = blobStoreCount;
  }

  abstract void injectFaults(FaultInjector faults) throws Exception;

  String formatCreateSql(StreamOutput output) {
    return output.getCreateSql();
  }

  /**
   * The arguments are the scenario, the seed, the output directory and the Garage executable. The
   * JVM must be the first process of its own user, mount, network and PID namespaces.
   */
  public static void main(String[] arguments) {
    if (ProcessHandle.current().pid() != 1) {
      throw new IllegalStateException("FaultScenario must be started by FaultScenarioTest");
    }
    try {
      boolean isValid =
          valueOf(arguments[0])
              .runScenario(Long.parseLong(arguments[1]), Path.of(arguments[2]), arguments[3]);
      System.exit(isValid ? 0 : 1);
    } catch (Exception | AssertionError exception) {
      System.out.println(Throwables.getStackTraceAsString(exception));
      System.exit(1);
    }
  }

  private boolean runScenario(long seed, Path outputDirectory, String garageExecutable)
      throws Exception {
    IsolatedCluster cluster =
        new IsolatedCluster(outputDirectory, garageExecutable, brokerCount, blobStoreCount);
    boolean isValid =
        CheckRun.runCheck(
            cluster.getJdbcUrl(),
            cluster.getBootstrapServers(),
            new LedgerImports(Files.createDirectories(outputDirectory.resolve("added-files"))),
            outputDirectory.resolve("history.jsonl"),
            this::formatCreateSql,
            (workload, history) ->
                injectFaults(new FaultInjector(cluster, workload, history, seed)));
    if (!isValid) {
      cluster.writeThreadDumps();
      cluster
          .listStreamWarnings()
          .forEach(line -> System.out.println(CheckRun.DETAIL_PREFIX + line));
    }
    return isValid;
  }
}
