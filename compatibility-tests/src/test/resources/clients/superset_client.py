"""Uses SQL Lab, datasets, charts and uploads through Superset's REST API, inside this process."""

import io
import os
import secrets
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from superset.app import create_app

ENDLESS_QUERY = "SELECT sum(a % b) FROM generate_series(1, 100000000) s(a), generate_series(1, 1000000) t(b)"


def call_api(method: str, path: str, **options: object) -> dict:
    response = client.open(f"/api/v1/{path}", method=method, **options)
    assert response.status_code < 300, f"{method} {path}: {response.status_code} {response.text}"
    return response.json


def run_sql(sql: str, **options: object) -> list[dict]:
    return call_api("POST", "sqllab/execute/", json={"database_id": database_id, "schema": "charts", "sql": sql, **options})["data"]


def check_sql_lab() -> None:
    run_sql("CREATE SCHEMA charts")
    run_sql("CREATE TABLE scans AS SELECT i AS id, 'hub ' || i % 3 AS hub, (i / 10.0)::numeric(9, 1) AS weight, "
            "TIMESTAMP '2026-03-15' + i * INTERVAL '1 hour' AS scan_time FROM generate_series(0, 47) t(i)")
    run_sql("SELECT DISTINCT hub FROM scans", select_as_cta=True, ctas_method="VIEW", tmp_table_name="hubs")
    assert run_sql("SELECT count(*) AS hub_count FROM hubs") == [{"hub_count": 3}]
    database = f"database/{database_id}"
    assert call_api("GET", f"{database}/catalogs/")["result"] == ["crossdock"]
    assert "charts" in call_api("GET", f"{database}/schemas/?q=(force:!t)")["result"]
    relations = call_api("GET", f"{database}/tables/?q=(schema_name:charts)")["result"]
    assert {relation["value"]: relation["type"] for relation in relations} == {"hubs": "view", "scans": "table"}
    columns = call_api("GET", f"{database}/table_metadata/?name=scans&schema=charts")["columns"]
    assert [column["name"] for column in columns] == ["id", "hub", "weight", "scan_time"]


def check_cancellation() -> None:
    job_query = "SELECT state FROM system.jobs WHERE sql LIKE 'SELECT sum(a _ b) FROM generate_series(1, 100000000) s(a)%'"
    with ThreadPoolExecutor() as executor:
        execution = executor.submit(run_sql, ENDLESS_QUERY, client_id="endless")
        while run_sql(job_query) != [{"state": "running"}]:
            assert not execution.done(), execution.result()
            time.sleep(0.1)
        call_api("POST", "query/stop", json={"client_id": "endless"})
    assert run_sql(job_query) == [{"state": "cancelled"}]


def query_chart(dataset_id: int, **query: object) -> list[dict]:
    return call_api("POST", "chart/data", json={"datasource": {"id": dataset_id, "type": "table"}, "queries": [query]})["result"][0]["data"]


def check_charts() -> None:
    for definition in ({"table_name": "scans"}, {"table_name": "virtual_scans", "sql": "SELECT * FROM charts.scans"}):
        dataset_id = call_api("POST", "dataset/", json={"database": database_id, "schema": "charts", **definition})["id"]
        for grain, _ in call_api("GET", f"dataset/{dataset_id}")["result"]["time_grain_sqla"]:
            axis = {"columnType": "BASE_AXIS", "label": "scan_time", "sqlExpression": "scan_time", "timeGrain": grain}
            rows = query_chart(dataset_id, columns=[axis, "hub"], metrics=["count"], series_columns=["hub"], series_limit=2,
                               filters=[{"col": "scan_time", "op": "TEMPORAL_RANGE", "val": "2026-03-16 : 2026-03-17"}])
            assert sum(row["count"] for row in rows) == 16, (grain, rows)
        assert sorted(call_api("GET", f"datasource/table/{dataset_id}/column/hub/values/")["result"]) == ["hub 0", "hub 1", "hub 2"]


def check_upload() -> None:
    form = {"file": (io.BytesIO(b"hub,docks\nHamburg,4\nMunich,3\n"), "docks.csv"), "table_name": "docks", "schema": "charts"}
    call_api("POST", f"database/{database_id}/csv_upload/", data=form)
    assert run_sql("SELECT max(docks) AS docks FROM docks") == [{"docks": 4}]


with tempfile.TemporaryDirectory() as directory:
    config_file = Path(directory, "superset_config.py")
    config_file.write_text(f"SECRET_KEY = '{secrets.token_hex()}'\nWTF_CSRF_ENABLED = False\n")
    os.environ.update(SUPERSET_HOME=directory, SUPERSET_CONFIG_PATH=str(config_file))
    app = create_app()
    with app.app_context():
        security = app.appbuilder.sm
        security.user_model.metadata.create_all(security.get_session.get_bind())
        app.appbuilder.add_permissions(update_perms=True)
        security.sync_role_definitions()
        user_id = security.add_user("analyst", "A", "B", "analyst@example.com", security.find_role("Admin"), "secret").id
    client = app.test_client()
    with client.session_transaction() as session:
        session["_user_id"] = user_id  # The login form fails with conda-forge's version of WTForms-JSON.
    url = f"postgresql://{os.environ['PGUSER']}:{os.environ['PGPASSWORD']}@127.0.0.1:{os.environ['PGPORT'].split(',')[0]}/crossdock"
    database_id = call_api("POST", "database/", json={
        "database_name": "crossdock", "sqlalchemy_uri": url, "allow_dml": True, "allow_cvas": True, "allow_file_upload": True})["id"]
    for check in (check_sql_lab, check_charts, check_upload, check_cancellation):
        check()
    run_sql("DROP SCHEMA charts CASCADE")
