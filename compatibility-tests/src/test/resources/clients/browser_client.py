"""Checks the web UI in headless Chromium. Arguments: the name of a check function, then its process ids."""

import os
import re
import signal
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psycopg
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

TIMEOUT_SECONDS = 120
ENDLESS_QUERY = "SELECT sum(a # b) FROM generate_series(1, 100000000) s(a), generate_series(1, 1000000) t(b)"


def start_browser() -> webdriver.Chrome:
    options = webdriver.ChromeOptions()
    for flag in ("headless", "disable-gpu", "disable-quic", "disable-background-networking", "disable-component-update",
                 "disable-dev-shm-usage", "no-proxy-server", "window-size=1280,800"):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium does not start as root otherwise.
    options.ignore_local_proxy_environment_variables()
    return webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)


def open_page(user_name: str = os.environ["PGUSER"], password: str = os.environ["PGPASSWORD"]) -> None:
    browser.get(os.environ["CROSSDOCK_HTTP_URL"].replace("//", f"//{user_name}:{password}@"))
    wait_for_text("#nodes tr", "worker-1", "running")


def get_texts(selector: str) -> list[str]:
    return browser.execute_script("return [...document.querySelectorAll(arguments[0])].map(node => node.innerText)", selector)


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout waiting until {description}; the page has:\n{get_texts('body')[0]}"
        time.sleep(0.2)


def wait_for_text(selector: str, *parts: str) -> None:
    wait_until(f"{selector} contains {parts}", lambda: any(all(part in text for part in parts) for text in get_texts(selector)))


def wait_for_change(selector: str) -> None:
    initial_texts = get_texts(selector)
    wait_until(f"{selector} changes", lambda: get_texts(selector) != initial_texts)


def click_element(selector: str) -> None:
    browser.find_element(By.CSS_SELECTOR, selector).click()


def expand_job(search_text: str) -> None:
    """Expands the only job that matches search_text."""
    search_input = browser.find_element(By.ID, "search")
    search_input.clear()
    search_input.send_keys(search_text)
    wait_until(f"one job matches {search_text}", lambda: [search_text in text for text in get_texts("#jobs tr:has(> .statement button)")] == [True])
    browser.find_element(By.CSS_SELECTOR, ".statement button").send_keys(" ")


@contextmanager
def suspend_process(process_id: int) -> Iterator[None]:
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def check_finished_jobs() -> None:
    connection.execute('CREATE TABLE "<img src=t>" AS SELECT x FROM generate_series(1, 1000) g(x)')
    connection.execute('SELECT count(*) AS self_join FROM "<img src=t>" a JOIN "<img src=t>" b ON a.x = b.x + 1')
    with suppress(psycopg.errors.InvalidTextRepresentation):
        connection.execute("""SELECT ('<img src=e>' || x)::int AS invalid_cast FROM "<img src=t>" """)
    for index in range(101):
        connection.execute(f'SELECT sum(x + {index}) FROM "<img src=t>"')
    open_page()
    wait_for_text("#nodes", "(leader)")
    assert "invalid_cast" not in get_texts("#jobs")[0]
    click_element("#older")
    wait_for_text("#jobs tr", "invalid_cast", "failed")
    expand_job("self_join")
    wait_for_text(".details tr", "succeeded", "Join", "public.<img src=t>")
    assert not get_texts("img")
    click_element("#failures")
    wait_until("only failed jobs are listed", lambda: set(get_texts("#jobs .state")) == {"failed"})
    expand_job("invalid_cast")
    wait_for_text("pre.failed", "<img src=e>")
    wait_for_text(".details tr", "failed", "TableScan")
    assert not get_texts("img")


def check_statement_rows() -> None:
    with suppress(psycopg.errors.UndefinedColumn):
        connection.execute("SELECT unknown_column")
    connection.execute("WITH RECURSIVE iterations(n) AS (SELECT 1::bigint UNION ALL SELECT n + i FROM iterations, generate_series(1, 9) t(i) "
                       "WHERE n < 5 AND i = 1) SELECT max(n) FROM iterations")
    open_page()
    expand_job("unknown_column")
    wait_for_text("pre.failed", "does not exist")
    expand_job("RECURSIVE iterations")
    wait_for_text(".details tr", "succeeded")


@contextmanager
def run_until_cancelled(sql: str) -> Iterator[None]:
    """Runs sql on another connection. The body must cancel it."""
    with ThreadPoolExecutor() as executor, psycopg.connect(autocommit=True) as other:
        result = executor.submit(other.execute, sql)
        try:
            yield
            assert isinstance(result.exception(TIMEOUT_SECONDS), psycopg.errors.QueryCanceled)
        finally:
            other.cancel()


def cancel_listed_job() -> None:
    click_element(".cancel")
    browser.switch_to.alert.accept()
    wait_for_text("pre.failed", "CANCEL JOB")


def check_recursive_queries() -> None:
    connection.execute("CREATE TABLE increments AS SELECT 1 AS i")
    open_page()
    with run_until_cancelled("WITH RECURSIVE joined(n) AS (SELECT 1::bigint UNION ALL SELECT n + i FROM joined, increments) SELECT count(*) FROM joined"):
        expand_job("RECURSIVE joined")
        job_ids = get_texts(".job-name")
        wait_for_text(".details", "queries are shown", "public.increments")
        wait_for_change(".details")
        assert get_texts(".job-name") == job_ids and get_texts(".details")
        cancel_listed_job()
        assert get_texts(".job-name") == job_ids
    # The master evaluates these iterations without a job.
    with run_until_cancelled("WITH RECURSIVE local_rows(n, hash) AS (SELECT 1, '' UNION ALL "
                             "SELECT n + 1, md5(repeat(hash, 100000)) FROM local_rows) SELECT count(*) FROM local_rows"):
        expand_job("RECURSIVE local_rows")
        wait_until("the query has run for 1 s", lambda: connection.execute(
            "SELECT 1 FROM system.jobs WHERE sql LIKE 'WITH RECURSIVE local_rows%' AND elapsed_ms > 1000").fetchall())
        cancel_listed_job()
    assert connection.execute("SELECT state, elapsed_ms > 1000 FROM system.jobs WHERE sql LIKE 'WITH RECURSIVE local_rows%'").fetchall() == [
        ("cancelled", True)]


def check_scheduled_script() -> None:
    connection.execute("CREATE JOB two_loads SCHEDULE '0 0 29 2 *' AS $$ "
                       "CREATE TABLE first_load AS SELECT x FROM generate_series(1, 100000) g(x) WHERE x % 2 = 0; "
                       "CREATE TABLE second_load AS SELECT x FROM first_load $$")
    connection.execute("EXECUTE JOB two_loads")
    connection.execute("WAIT FOR JOB two_loads")
    connection.execute("PAUSE JOB two_loads")
    open_page()
    Select(browser.find_element(By.ID, "state")).select_by_value("queued")
    expand_job("two_loads")
    wait_for_text(".details", "Query 1 of 2", "Query 2 of 2", "public.first_load")
    wait_for_text("#jobs tr:has(> .statement)", "paused", "last run succeeded")
    connection.execute("DROP JOB two_loads")


def check_view_of_table() -> None:
    connection.execute("CREATE TABLE pallets AS SELECT 1 AS weight")
    connection.execute("CREATE MATERIALIZED VIEW pallet_total AS SELECT sum(weight) FROM pallets")
    try:
        open_page()
        wait_for_text("#streams tr", "public.pallet_total", "running")
        wait_for_text("#health", "healthy")
        assert "unknown" not in get_texts("#streams")[0]
    finally:
        connection.execute("DROP MATERIALIZED VIEW pallet_total")


def check_projections() -> None:
    connection.execute("CREATE TABLE labels WITH (bucketed_by = 'id') AS SELECT i::bigint AS id, 'label-' || i AS name FROM generate_series(1, 500000) t(i)")
    try:
        open_page()
        wait_for_text("#projections tr", "public.labels", "id, name")
    finally:
        connection.execute("DROP TABLE labels")


def check_interrupted_query() -> None:
    open_page()
    expand_job("interrupted_sum")
    wait_for_text("pre.failed", "master master-1 was lost")
    wait_for_text("#load", "The query charts omit master-1")


def check_many_workers() -> None:
    """Renders copies of the real worker's row."""
    open_page()
    click_element("#paused")
    layout = browser.execute_script("""return (async () => {
        const {renderNodes} = await import(`${location.origin}/nodes.js`);
        const worker = (await (await fetch(`${location.origin}/api/nodes`)).json()).find(node => node.role === 'worker');
        const element = document.getElementById('nodes');
        element.replaceChildren(renderNodes(Array.from({length: 500}, (_, i) => ({...worker, name: `w${i}`, state: i === 321 ? 'lost' : 'running'}))));
        return [element.querySelector('td').innerText, element.offsetHeight < innerHeight / 2];
    })()""")
    assert layout == ["w321", True], layout


def check_running_job() -> None:
    name = "nightly_consolidation_of_all_regional_shipment_charges"
    connection.execute(f"CREATE JOB {name} AS CREATE TABLE never AS {ENDLESS_QUERY}")
    open_page()
    expand_job(name)
    wait_for_text(".details tr", "Join", "0 of", " running")
    wait_for_change(".details td.cpu")
    wait_for_text(".details .time", "Join:", "busy")
    for task_count, running_count in re.findall(r"of (\d+)\s+(\d+) running", get_texts("#jobs")[0]):
        assert int(running_count) <= int(task_count), get_texts("#jobs")
    assert browser.execute_script("return document.querySelector('.cancel').getBoundingClientRect().right <= innerWidth")

    browser.execute_script("getSelection().selectAllChildren(document.querySelector('#jobs pre'))")
    wait_for_change(".details td.cpu")
    assert ENDLESS_QUERY in browser.execute_script("return getSelection().toString()")
    assert browser.switch_to.active_element.get_attribute("aria-expanded") == "true"

    click_element(".cancel")
    confirmation = browser.switch_to.alert
    assert "of user admin" in confirmation.text and ENDLESS_QUERY in confirmation.text, confirmation.text
    confirmation.accept()
    wait_for_text(".details tr", "Join", "cancelled")
    wait_for_text("pre.failed", "cancelled by admin")
    wait_for_text(".details .time", "Join:", "busy")
    assert not get_texts(".cancel")
    wait_until("the cancelled run has its counters",
               lambda: connection.execute("SELECT 1 FROM system.jobs WHERE name = %s AND task_count > 0", [name]).fetchall())


def check_time_breakdown() -> None:
    connection.execute("CREATE ROLE limited LOGIN PASSWORD 'secret' CONNECTION LIMIT 2; GRANT CREATE ON SCHEMA public TO limited")
    with psycopg.connect(user="limited", password="secret", autocommit=True) as limited:
        limited.execute("SELECT max(md5(md5(x::text))) AS slow_hash FROM generate_series(1, 500000) g(x)")
        limited.execute("CREATE TABLE denominators AS SELECT 0 AS x; CREATE JOB ratio_job AS SELECT 1 / x FROM denominators")
        with suppress(psycopg.errors.DivisionByZero):
            limited.execute("WAIT FOR JOB ratio_job")
        limited.execute("UPDATE denominators SET x = 1; EXECUTE JOB ratio_job")
        limited.execute("WAIT FOR JOB ratio_job")
    open_page("limited", "secret")
    expand_job("slow_hash")
    wait_for_text(".details .time", "Project:", "busy")
    wait_for_text(".details .time", "Slowest task", "worker-1")
    wait_until("the latency chart has the query", lambda: any("p95" in text and "most 0 ms" not in text for text in get_texts("#load figure")))
    open_page("limited", "secret")
    assert any("p95" in text and "most 0 ms" not in text and "NaN" not in text for text in get_texts("#load figure"))
    click_element("#failures")
    expand_job("ratio_job")
    wait_for_text("pre.failed", "division by zero")
    assert connection.execute("SELECT kind FROM system.audit_log WHERE user_name = 'limited' AND sql IS NULL ORDER BY 1").fetchall() == [
        ("http_login",), ("login",)]


def check_other_role() -> None:
    connection.execute("CREATE ROLE visitor LOGIN PASSWORD 'secret'")
    connection.execute(f"CREATE JOB foreign_job AS CREATE TABLE confidential AS {ENDLESS_QUERY}")
    try:
        open_page("visitor", "secret")
        wait_for_text("#jobs tr", "foreign_job", "\trunning\t")
        expand_job("foreign_job")
        wait_for_text(".details", "<insufficient privilege>", "No stages")
        assert "confidential" not in browser.page_source
        assert not any(" running" in text for text in get_texts("#jobs tr:has(> .statement button)")), "the task count is visible"
        assert not any("null" in text for text in get_texts("#jobs tr"))
        assert not get_texts(".cancel")
    finally:
        connection.execute("DROP JOB foreign_job")


def check_backlogs() -> None:
    """Requires the paused view arrival_count with 3 unread events, and the sink departures with an unpublished message."""
    open_page()
    wait_for_text("#load figure", "backlog", "at most 3 ")
    wait_for_text("#streams tr", "public.departures", "unpublished checkpoint")
    wait_until("the sink's lag exceeds 2 s", lambda: any(
        "public.departures" in row and re.search(r"unpublished checkpoints?\s+([2-9]|\d\d+)\.\d s", row) for row in get_texts("#streams tr")))
    assert all("since" in title for title in browser.execute_script(
        "return [...document.querySelectorAll('#streams td:nth-child(7) span')].map(node => node.title)"))
    wait_until("a sample has a lag of 2 s", lambda: connection.execute("SELECT 1 FROM system.load_samples WHERE stream_lag_seconds > 2").fetchall())
    open_page()
    assert any(re.search(r"stream lag\s+at most [\d.]+ (s|min)", text) for text in get_texts("#load figure")), get_texts("#load figure")


def check_faults(master_process_id: int, worker_process_id: int, broker_process_id: int) -> None:
    for statement in (
        "CREATE SCHEMA east",
        "CREATE TABLE hubs AS SELECT 1 AS hub_id",
        "CREATE SOURCE scans (hub_id INTEGER) WITH (connector = 'kafka', topic = 'scans', format = 'json', "
        f"bootstrap_servers = '{os.environ['KAFKA_BOOTSTRAP_SERVERS']}')",
        "CREATE MATERIALIZED VIEW totals AS SELECT hub_id, count(*) FROM scans GROUP BY hub_id",
        "CREATE MATERIALIZED VIEW east.totals AS SELECT hub_id, count(*) FROM scans GROUP BY hub_id",
        "CREATE ROLE view_owner LOGIN PASSWORD 'secret'",
        "GRANT USAGE, CREATE ON SCHEMA east TO view_owner",
        "GRANT SELECT ON scans, hubs TO view_owner",
    ):
        connection.execute(statement)
    with psycopg.connect(user="view_owner", password="secret", autocommit=True) as owner:
        owner.execute("CREATE MATERIALIZED VIEW east.joined AS SELECT hub_id, count(*) FROM scans JOIN hubs USING (hub_id) GROUP BY hub_id")
    connection.execute("CREATE JOB invalid_ratio AS SELECT 1 / (hub_id - 1) FROM hubs")
    open_page()
    wait_for_text("#problems", "invalid_ratio")
    wait_for_text("#health", "healthy")
    wait_until("each view shows its rejected events", lambda: get_texts("#streams td.number .failed") == ["2"] * 3)

    connection.execute("SET search_path = east; PAUSE JOB totals; RESET search_path")
    connection.execute("REVOKE SELECT ON hubs FROM view_owner")
    wait_for_text("#streams tr", "east.totals", "paused")
    wait_for_text("#streams tr", "public.totals", "running")
    wait_for_text("#streams pre.failed", "hubs")
    wait_for_text("#jobs tr", "east.totals", "paused")
    wait_for_text("#problems", "1 failed stream: east.joined", "1 paused stream: east.totals")
    wait_for_text("#health", "degraded")

    with suspend_process(broker_process_id):
        wait_for_text("#streams tr", "public.totals", "unknown\tunknown")
        wait_for_text("#problems", "public.totals")
    with suspend_process(worker_process_id):
        wait_for_text("#problems", "1 lost worker: worker-1", "1 stalled stream: public.totals")
    with suspend_process(master_process_id):
        wait_for_text(".stale #health", "unknown")
        wait_for_text("#error:not([hidden]) a", "master-2")
    wait_for_text("body:not(.stale) #nodes tr", "worker-1", "running")


with start_browser() as browser, psycopg.connect(autocommit=True) as connection:
    globals()[sys.argv[1]](*map(int, sys.argv[2:]))
