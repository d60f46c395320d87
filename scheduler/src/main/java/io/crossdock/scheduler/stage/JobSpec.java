package io.crossdock.scheduler.stage;

import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.CpuShare;
import io.crossdock.protocol.MasterMessage.JobInventory;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.WorkloadClass;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A job to run.
 *
 * @param durability null for a job that ends with its master
 * @param userName null for an internal job
 */
public record JobSpec(
    String jobId,
    WorkloadClass workloadClass,
    JobPlan plan,
    @Nullable Durability durability,
    @Nullable String userName,
    @Nullable String roleId,
    CpuShare cpuShare) {
  /** Creates an internal job. */
  public JobSpec(
      String jobId, WorkloadClass workloadClass, JobPlan plan, @Nullable Durability durability) {
    this(jobId, workloadClass, plan, durability, null, null, CpuShare.DEFAULT);
  }

  /** Saves a layout, so that another master can reuse the tasks that ran with it. */
  public interface LayoutStore {
    /**
     * Must not block. The stage starts when the future completes, and the job fails if it fails.
     */
    CompletableFuture<?> saveLayout(int stageId, StageLayout layout);
  }

  /**
   * What a job that outlives its master needs in addition.
   *
   * @param savedLayouts by stage id, the layouts that earlier epochs saved
   * @param inventories by worker address, what earlier epochs left on the workers
   */
  public record Durability(
      long epoch,
      LayoutStore layoutStore,
      Map<Integer, StageLayout> savedLayouts,
      Map<NodeAddress, JobInventory> inventories) {}

  long getEpoch() {
    return durability == null ? 0 : durability.epoch();
  }
}
