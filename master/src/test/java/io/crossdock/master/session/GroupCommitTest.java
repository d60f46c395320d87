package io.crossdock.master.session;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.crossdock.master.InProcessCluster;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Concurrent inserts share commits, and each keeps its own outcome. */
@Timeout(120)
class GroupCommitTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable() {
    session = cluster.openSession("master-1");
    runSql(session, "CREATE TABLE t (id int NOT NULL, note text)");
  }

  @AfterEach
  void dropTable() {
    runSql(session, "DROP TABLE t");
    session.close();
  }

  /** An insert whose thread waits in its commit. Its result is the command tag or the SQLSTATE. */
  private record PendingInsert(Session session, CompletableFuture<String> result) {}

  private static PendingInsert startInsert(String userName, String values) {
    Session client = cluster.openSession("master-1", userName);
    CompletableFuture<String> result = new CompletableFuture<>();
    Thread thread =
        Thread.ofPlatform()
            .start(() -> {
              try (client) {
                result.complete(runSql(client, "INSERT INTO t VALUES " + values).getFirst());
              } catch (QueryException e) {
                result.complete(e.getSqlState().getCode());
              }
            });
    waitUntil(() -> result.isDone() || isWaitingInCommit(thread.getStackTrace()));
    return new PendingInsert(client, result);
  }

  private static boolean isWaitingInCommit(StackTraceElement[] stack) {
    return Arrays.stream(stack)
        .map(StackTraceElement::getMethodName)
        .toList()
        .containsAll(List.of("commitRows", "join"));
  }

  /** Starts an insert that waits for a worker, so that the following ones form one group. */
  private static PendingInsert blockCommits(String userName) {
    cluster.stopWorker("worker-1");
    waitUntil(() -> cluster.getMaster("master-1").getLiveWorkerCount() == 0);
    return startInsert(userName, "(0, NULL)");
  }

  private static List<String> finishInserts(PendingInsert... inserts) throws IOException {
    cluster.startWorker("worker-1");
    return Arrays.stream(inserts).map(insert -> insert.result().join()).toList();
  }

  @Test
  void groupWritesOneVersion() throws IOException {
    int initialCount = runSql(session, "TABLE \"t$snapshots\"").size();
    assertThat(
            finishInserts(
                blockCommits("admin"),
                startInsert("admin", "(1, 'a')"),
                startInsert("admin", "(2, 'b')")))
        .containsOnly("INSERT 0 1");
    assertThat(runSql(session, "TABLE \"t$snapshots\"")).hasSize(initialCount + 2);
  }

  @Test
  void cancellationEndsOnlyItsMember() throws IOException {
    PendingInsert blocker = blockCommits("admin");
    PendingInsert cancelled = startInsert("admin", "(1, 'a')");
    PendingInsert second = startInsert("admin", "(2, 'b'), (3, NULL)");
    PendingInsert third = startInsert("admin", "(4, 'c')");
    assertSqlState(session, "INSERT INTO t VALUES (1 / 0, 'x')", "22012");
    cancelled.session().cancel();
    assertThat(cancelled.result().join()).isEqualTo("57014");

    assertThat(finishInserts(blocker, second, third))
        .containsExactly("INSERT 0 1", "INSERT 0 2", "INSERT 0 1");
    assertThat(runSql(session, "SELECT * FROM t ORDER BY id"))
        .containsExactly("0|NULL", "2|b", "3|NULL", "4|c");
  }

  @Test
  void cancellationsOfWaitingMembersDoNotSplitTheirGroup() throws IOException {
    int initialCount = runSql(session, "TABLE \"t$snapshots\"").size();
    PendingInsert blocker = blockCommits("admin");
    PendingInsert first = startInsert("admin", "(1, 'a')");
    PendingInsert second = startInsert("admin", "(2, 'b')");
    for (int i = 0; i < 10; i++) {
      PendingInsert cancelled = startInsert("admin", "(-1, NULL)");
      cancelled.session().cancel();
      assertThat(cancelled.result().join()).isEqualTo("57014");
    }

    assertThat(finishInserts(blocker, first, second)).containsOnly("INSERT 0 1");
    assertThat(runSql(session, "SELECT id FROM t ORDER BY id")).containsExactly("0", "1", "2");
    assertThat(runSql(session, "TABLE \"t$snapshots\"")).hasSize(initialCount + 2);
  }

  @Test
  void membersOfACancelledWriteCommitTogether() throws IOException {
    int initialCount = runSql(session, "TABLE \"t$snapshots\"").size();
    PendingInsert blocker = blockCommits("admin");
    List<PendingInsert> cancelledInserts =
        IntStream.range(0, 4).mapToObj(_ -> startInsert("admin", "(-1, NULL)")).toList();
    List<PendingInsert> inserts =
        IntStream.range(0, 6).mapToObj(_ -> startInsert("admin", "(1, NULL)")).toList();
    for (PendingInsert cancelled : Iterables.concat(List.of(blocker), cancelledInserts)) {
      waitUntil(() -> {
        cancelled.session().cancel();
        return cancelled.result().isDone();
      });
      assertThat(cancelled.result().join()).isEqualTo("57014");
    }

    assertThat(finishInserts(inserts.toArray(PendingInsert[]::new))).containsOnly("INSERT 0 1");
    assertThat(runSql(session, "SELECT id, count(*) FROM t GROUP BY id")).containsExactly("1|6");
    // The first member that returns from the cancelled write can start the next one alone.
    assertThat(runSql(session, "TABLE \"t$snapshots\""))
        .hasSizeLessThan(initialCount + inserts.size());
  }

  @Test
  void conflictFailsOnlyTheMemberThatCausesIt() throws IOException {
    PendingInsert blocker = blockCommits("admin");
    PendingInsert withoutNote = startInsert("admin", "(1, NULL)");
    PendingInsert withNote = startInsert("admin", "(2, 'lost')");
    runSql(session, "ALTER TABLE t DROP COLUMN note");

    assertThat(finishInserts(blocker, withoutNote, withNote))
        .containsExactly("INSERT 0 1", "INSERT 0 1", "40001");
    assertThat(runSql(session, "SELECT * FROM t ORDER BY id")).containsExactly("0", "1");
  }

  @Test
  void revokedPrivilegeFailsTheWaitingMembers() throws IOException {
    runSql(session, "CREATE USER clerk PASSWORD 'x'; GRANT INSERT ON t TO clerk");
    PendingInsert blocker = blockCommits("clerk");
    PendingInsert first = startInsert("clerk", "(1, NULL)");
    PendingInsert ofAdmin = startInsert("admin", "(2, NULL)");
    PendingInsert second = startInsert("clerk", "(3, NULL)");
    runSql(session, "REVOKE INSERT ON t FROM clerk");

    assertThat(finishInserts(blocker, first, ofAdmin, second))
        .endsWith("42501", "INSERT 0 1", "42501");
    assertThat(runSql(session, "SELECT id FROM t WHERE id > 0")).containsExactly("2");
  }
}
