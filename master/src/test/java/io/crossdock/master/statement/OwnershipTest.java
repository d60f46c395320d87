package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class OwnershipTest {
  private InProcessCluster cluster;
  private Session admin;
  private Session ana;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
    admin = cluster.openSession("master-1");
    runSql(
        admin,
        "CREATE ROLE etl; CREATE USER ana PASSWORD 'x'; CREATE SCHEMA s AUTHORIZATION etl; GRANT USAGE ON SCHEMA s TO ana");
    ana = cluster.openSession("master-1", "ana");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void setRoleReplacesThePrivilegesWhileTheMembershipLasts() {
    assertSqlState(ana, "SET ROLE etl", "42501");
    assertSqlState(ana, "SET \"ROLE\" = etl; SELECT 1", "42501");
    runSql(
        admin,
        "GRANT etl TO ana; CREATE TABLE own (id int); GRANT ALL ON own TO ana; CREATE ROLE root SUPERUSER; GRANT root TO ana");
    assertSqlState(ana, "SET ROLE root", "42501");
    assertThat(runSql(ana, "SELECT current_user, count(*) FROM own")).containsExactly("ana|0");
    assertThat(
            runSql(
                ana, "BEGIN; SET LOCAL ROLE etl; SELECT current_user; COMMIT; SELECT current_user"))
        .containsSubsequence("etl", "ana");
    runSql(ana, "SET ROLE etl; RESET ALL; CREATE TABLE s.t (id int)");
    runSql(ana, "INSERT INTO s.t VALUES (1)");
    assertSqlState(ana, "SELECT current_user, count(*) FROM own", "42501");
    assertSqlState(ana, "INSERT INTO own VALUES (1)", "42501");
    assertSqlState(ana, "SELECT session_user", "0A000");
    assertThat(runSql(admin, "SELECT owner_name FROM system.tables WHERE name = 't'"))
        .containsExactly("etl");
    runSql(admin, "REVOKE etl FROM ana");
    assertSqlState(ana, "TABLE s.t", "42501");
    assertThat(runSql(ana, "RESET ROLE; SELECT session_user")).contains("ana");
    runSql(
        admin,
        "GRANT etl TO ana; CREATE RESOURCE GROUP small; ALTER ROLE ana RESOURCE GROUP small");
    assertSqlState(ana, "SET ROLE etl", "42501");
    assertSqlState(admin, "SET ROLE ana; CREATE ROLE x", "42501");
  }

  @Test
  void defaultPrivilegesApplyOnlyToNewRelations() {
    runSql(
        admin,
        "CREATE TABLE s.earlier (id int); CREATE VIEW s.earlier_view AS SELECT 1 AS id; ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO ana");
    runSql(
        admin,
        "CREATE TABLE s.a (id int); CREATE TABLE s.b AS SELECT 1 AS id; CREATE VIEW s.c AS TABLE s.b; CREATE TABLE other (id int);"
            + "ALTER TABLE s.earlier RENAME TO renamed; CREATE OR REPLACE TABLE s.renamed AS SELECT 1 AS id; CREATE OR REPLACE VIEW s.earlier_view AS SELECT 2 AS id");
    assertThat(runSql(ana, "TABLE s.a; TABLE s.b; TABLE s.c; TABLE system.default_privileges"))
        .containsExactly("1", "1", "admin|s|ana|select");
    runSql(
        admin,
        "ALTER DEFAULT PRIVILEGES IN SCHEMA s REVOKE ALL ON TABLES FROM ana; CREATE TABLE s.later (id int)");
    List.of("s.renamed", "s.earlier_view", "other", "s.later")
        .forEach(name -> assertSqlState(ana, "TABLE " + name, "42501"));
    assertSqlState(
        ana, "ALTER DEFAULT PRIVILEGES FOR ROLE etl GRANT SELECT ON TABLES TO ana", "42501");
    runSql(
        admin,
        "ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT ALL ON TABLES TO public; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO ana; DROP SCHEMA s CASCADE; DROP ROLE ana");
    assertThat(runSql(admin, "TABLE system.default_privileges")).isEmpty();
  }

  @Test
  void viewUsesThePrivilegesOfItsNewOwner() {
    runSql(
        admin,
        "CREATE TABLE s.t (id int); CREATE VIEW s.v AS TABLE s.t; ALTER VIEW s.v OWNER TO ana");
    assertSqlState(ana, "TABLE s.v", "42501");
    runSql(
        admin,
        "BEGIN; INSERT INTO s.t VALUES (1); ALTER TABLE s.t OWNER TO ana; INSERT INTO s.t VALUES (2); COMMIT");
    assertThat(runSql(ana, "SELECT sum(id) FROM s.v")).containsExactly("3");
    assertSqlState(ana, "ALTER VIEW s.v OWNER TO etl", "42501");
    runSql(admin, "ALTER SCHEMA s OWNER TO ana; DROP ROLE etl");
    runSql(ana, "DROP SCHEMA s CASCADE");
  }

  @Test
  void formerOwnerLosesAccessInRepeatableReadTransaction() {
    runSql(admin, "CREATE SCHEMA other");
    List<List<String>> cases =
        List.of(
            List.of("ALTER TABLE s.t OWNER TO etl", "TABLE s.t"),
            List.of("ALTER TABLE s.t OWNER TO etl", "INSERT INTO s.t SELECT 2"),
            List.of("ALTER TABLE s.t OWNER TO etl", "DELETE FROM s.t"),
            List.of("ALTER TABLE s.t OWNER TO etl", "TABLE s.v"),
            List.of("ALTER TABLE s.t OWNER TO etl; ALTER TABLE s.t RENAME TO u", "TABLE s.t"),
            List.of(
                "ALTER TABLE s.t OWNER TO etl; CREATE OR REPLACE TABLE s.t AS SELECT 2 AS id",
                "TABLE s.t"),
            List.of("ALTER VIEW s.v OWNER TO admin", "TABLE s.v"),
            List.of("ALTER SCHEMA other OWNER TO etl", "CREATE TABLE other.t (id int)"));
    for (List<String> statements : cases) {
      runSql(
          admin,
          """
          DROP TABLE IF EXISTS s.t, s.u CASCADE; CREATE TABLE s.t AS SELECT 1 AS id;
          CREATE OR REPLACE VIEW s.v AS TABLE s.t; ALTER TABLE s.t OWNER TO ana;
          ALTER VIEW s.v OWNER TO ana; ALTER SCHEMA other OWNER TO ana\
          """);
      runSql(ana, "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO s.t SELECT 3");
      runSql(admin, statements.getFirst());
      assertSqlState(ana, statements.getLast(), "42501");
      runSql(ana, "ROLLBACK");
    }
  }

  @Test
  void memberCannotDefineWhatRunsAsSuperuser() {
    runSql(
        admin,
        """
        GRANT admin TO ana; CREATE JOB nightly SCHEDULE '0 0 29 2 *' AS SELECT 1;
        CREATE VIEW v AS SELECT 1 AS id; CREATE TABLE t (id int);
        CREATE MATERIALIZED VIEW deployed AS TABLE t\
        """);
    runSql(ana, "CREATE MATERIALIZED VIEW candidate AS TABLE t");
    assertSqlState(ana, "CREATE OR REPLACE JOB nightly AS SELECT 2", "42501");
    assertSqlState(ana, "CREATE OR REPLACE VIEW v AS SELECT 2 AS id", "42501");
    assertSqlState(ana, "ALTER MATERIALIZED VIEW deployed SWAP WITH candidate", "42501");
    runSql(admin, "CREATE FUNCTION mask(t text) RETURNS text LANGUAGE SQL RETURN left(t, 1)");
    assertSqlState(
        ana, "CREATE OR REPLACE FUNCTION mask(t text) RETURNS text LANGUAGE SQL RETURN t", "42501");
    assertSqlState(ana, "DROP FUNCTION mask", "42501");
    runSql(ana, "EXECUTE JOB nightly; WAIT FOR JOB nightly");
  }

  @Test
  void memberReplacesJobOnlyWithinItsResourceGroup() {
    runSql(admin, "GRANT etl TO ana; SET ROLE etl; CREATE JOB load AS SELECT 1; RESET ROLE");
    runSql(ana, "CREATE OR REPLACE JOB load AS SELECT 2; WAIT FOR JOB load");
    runSql(admin, "CREATE RESOURCE GROUP small; ALTER ROLE ana RESOURCE GROUP small");
    assertSqlState(ana, "CREATE OR REPLACE JOB load AS SELECT 3", "42501");
  }

  @Test
  void jobOfFormerMemberNeitherFollowsNorRetainsItsPredecessor() {
    runSql(
        admin,
        "GRANT etl TO ana; SET ROLE etl; CREATE JOB load SCHEDULE '0 0 29 2 *' AS SELECT 1; RESET ROLE");
    runSql(ana, "CREATE JOB follower AFTER load AS SELECT 1");
    assertSqlState(admin, "DROP JOB load", "2BP01");
    runSql(admin, "REVOKE etl FROM ana");
    runSql(admin, "SET ROLE etl; EXECUTE JOB load; WAIT FOR JOB load");
    assertSqlState(ana, "WAIT FOR JOB follower", "42501");

    runSql(admin, "DROP JOB load");
    runSql(admin, "CREATE JOB load AS SELECT 1; WAIT FOR JOB load");
    assertThat(runSql(ana, "SELECT count(*) FROM system.job_runs WHERE job_name = 'follower'"))
        .containsExactly("1");
  }

  @Test
  void lastSuperuserWithALocalPasswordCannotJoinTheDirectoryRole() {
    runSql(
        admin,
        "CREATE ROLE ldap_users; CREATE ROLE team; GRANT ldap_users TO etl; GRANT team TO admin");
    assertSqlState(admin, "GRANT etl TO admin", "55006");
    assertSqlState(admin, "GRANT ldap_users TO team", "55006");
    runSql(admin, "CREATE USER root SUPERUSER PASSWORD 'x'; GRANT etl TO admin");
    assertSqlState(admin, "DROP ROLE root", "55006");
    assertSqlState(admin, "ALTER ROLE root NOLOGIN", "55006");
  }
}
