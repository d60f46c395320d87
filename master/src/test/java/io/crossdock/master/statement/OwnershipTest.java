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
}
