package io.crossdock.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.CpuShare;
import io.crossdock.vector.WorkloadClass;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  private final Set<String> waitingTasks = new HashSet<>();
  private final TaskQueue<String> queue =
      new TaskQueue<>(2, 96 << 20, task -> task.startsWith("wide") ? 2 : 1, waitingTasks::contains);

  private void addTasks(String jobId, WorkloadClass workloadClass, int taskCount) {
    IntStream.range(0, taskCount)
        .forEach(index -> queue.addTask(jobId, workloadClass, jobId + index));
  }

  private List<String> pollTasks() {
    return Stream.generate(queue::pollTask)
        .takeWhile(Objects::nonNull)
        .map(TaskQueue.Grant::task)
        .toList();
  }

  @Test
  void newQueryStartsWhileAllSlotsAreTaken() {
    addTasks("batch", WorkloadClass.BATCH, 9);
    addTasks("a", WorkloadClass.INTERACTIVE, 9);
    addTasks("b", WorkloadClass.INTERACTIVE, 9);
    assertThat(pollTasks()).containsExactlyInAnyOrder("batch0", "batch1", "a0", "a1", "b0", "b1");
    addTasks("c", WorkloadClass.INTERACTIVE, 9);
    assertThat(pollTasks()).containsExactly("c0");
  }

  @Test
  void onlyMemoryKeepsANewQueryFromStarting() {
    TaskQueue<String> oneCore = new TaskQueue<>(1, 40 * (24L << 20), _ -> 1, _ -> false);
    IntStream.range(0, 50)
        .forEach(index -> oneCore.addTask("job" + index, WorkloadClass.INTERACTIVE, "t" + index));
    assertThat(Stream.generate(oneCore::pollTask).takeWhile(Objects::nonNull)).hasSize(40);
  }

  @Test
  void freedSlotGoesToJobWithFewestRunningTasks() {
    addTasks("a", WorkloadClass.INTERACTIVE, 9);
    assertThat(pollTasks()).containsExactly("a0", "a1", "a2");
    addTasks("b", WorkloadClass.INTERACTIVE, 9);
    assertThat(pollTasks()).containsExactly("b0");
    queue.removeTask("b", "b1");
    queue.removeTask("a", "a0");
    assertThat(pollTasks()).containsExactly("b2");
  }

  @Test
  void grantsFewerDriversWhenSlotsAreTaken() {
    List.of("wideA", "b", "wideC", "wideD")
        .forEach(jobId -> addTasks(jobId, WorkloadClass.INTERACTIVE, 1));
    assertThat(Stream.generate(queue::pollTask).limit(4).map(TaskQueue.Grant::driverCount))
        .containsExactly(2, 1, 1, 1);
  }

  @Test
  void waitingTasksTakeOnlySpareSlotsAndDelayNoProducer() {
    waitingTasks.addAll(List.of("reader0", "reader1", "reader2"));
    addTasks("reader", WorkloadClass.BATCH, 3);
    assertThat(pollTasks()).containsExactly("reader0", "reader1");
    addTasks("producer", WorkloadClass.BATCH, 3);
    assertThat(pollTasks()).containsExactly("producer0", "producer1");

    List.of("producer0", "producer1", "producer2")
        .forEach(task -> queue.removeTask("producer", task));
    waitingTasks.clear();
    assertThat(pollTasks()).isEmpty();
    queue.removeTask("reader", "reader0");
    assertThat(pollTasks()).containsExactly("reader2");
  }

  @Test
  void isolatedTaskRunsAlone() {
    addTasks("a", WorkloadClass.INTERACTIVE, 1);
    assertThat(pollTasks()).containsExactly("a0");
    addTasks("batch", WorkloadClass.BATCH, 2);
    queue.isolateTask("batch", "batch1");
    addTasks("b", WorkloadClass.INTERACTIVE, 1);
    assertThat(pollTasks()).isEmpty();

    queue.removeTask("a", "a0");
    assertThat(pollTasks()).containsExactly("batch1");
    queue.removeTask("batch", "batch1");
    assertThat(pollTasks()).containsExactlyInAnyOrder("batch0", "b0");
  }

  @Test
  void anotherGroupStartsWhileJobsWithoutASlotWait() {
    IntStream.range(0, 100)
        .forEach(index -> addTasks("job" + index + "-", WorkloadClass.INTERACTIVE, 1));
    assertThat(pollTasks()).hasSizeLessThan(100);
    addTasks("report", WorkloadClass.INTERACTIVE, 1);
    queue.assignShare("report", new CpuShare("finance", 1));
    assertThat(pollTasks()).containsExactly("report0");
  }
}
