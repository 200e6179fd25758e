"""A volatile function runs for the same rows, and as often, as in PostgreSQL.

pg_cancel_backend of an unused process id sends a warning with that id, so the warnings list its calls.
"""

import re

import pytest

from sql_client import SqlClient, create_reference_database

UNUSED_PID = 900_000_000
ROW_COUNT = 100
# call(x) stands for a call that is recorded as x, and returns false.
QUERIES = [
    "SELECT call(id) FROM calls ORDER BY rank LIMIT 1",
    "SELECT call(id), label FROM calls ORDER BY rank DESC LIMIT 2 OFFSET 3",
    "SELECT call(id), call(id) FROM calls ORDER BY -rank LIMIT 2",
    "SELECT call(id + rank), rank FROM calls WHERE id < 9 ORDER BY 2",
    "SELECT call(id) FROM calls ORDER BY rank LIMIT 0",
    "SELECT call(1) FROM calls ORDER BY rank LIMIT 2",
    "SELECT call(id) FROM calls ORDER BY id LIMIT 2",
    "SELECT CASE WHEN call(id) THEN 'x' ELSE label END FROM calls ORDER BY rank LIMIT 2",
    "SELECT call(id), id FROM calls ORDER BY 1, 2",
    "SELECT call(id) AS result FROM calls ORDER BY result LIMIT 1",
    "SELECT call(id) FROM calls ORDER BY call(id) LIMIT 1",
    "SELECT call(id), call(id) FROM calls ORDER BY 2, rank LIMIT 1",
    "SELECT call(id), call(id) FROM calls ORDER BY 1, 2, 1 DESC LIMIT 1",
    "SELECT call(id) AS result, call(id) AS result FROM calls ORDER BY result LIMIT 1",
    "SELECT id FROM calls ORDER BY call(id), call(id), rank LIMIT 1",
    "SELECT call(id + 1000) FROM calls ORDER BY call(id), rank LIMIT 1",
    "SELECT NOT call(id), call(id)::text FROM calls ORDER BY call(id), rank LIMIT 1",
    "SELECT CASE call(id) WHEN true THEN 1 WHEN false THEN 2 END FROM calls ORDER BY call(id), rank LIMIT 1",
    "SELECT call(1) ORDER BY 1",
    "SELECT call(id) FROM calls WHERE id = 5 ORDER BY 1",
    "SELECT DISTINCT call(id) FROM calls LIMIT 1",
    "SELECT DISTINCT call(id) FROM calls ORDER BY 1",
    "SELECT DISTINCT rank, call(id) FROM calls ORDER BY rank LIMIT 1",
    "SELECT DISTINCT call(id), id FROM calls ORDER BY id LIMIT 1",
    "SELECT call(id), label FROM calls ORDER BY rank LIMIT 2 FOR UPDATE",
    "SELECT call(id), label FROM calls ORDER BY 1, rank LIMIT 2 FOR UPDATE",
    "SELECT id FROM calls WHERE NOT call(id) ORDER BY rank LIMIT 2 FOR UPDATE",
    "SELECT id FROM calls WHERE id = 5 AND NOT call(id) FOR UPDATE",
    "SELECT count(call(id)), count(call(id)) FROM calls",
    "SELECT count(call(id)) FROM calls ORDER BY count(call(id))",
    "SELECT call(count(*)::int) FROM calls ORDER BY 1",
    "SELECT call(max(rank)) FROM calls ORDER BY call(min(rank))",
    "SELECT (SELECT call(id)), (SELECT call(id)) FROM calls ORDER BY (SELECT call(id))",
    "SELECT NOT (SELECT call(id)) FROM calls ORDER BY (SELECT call(id)), NOT (SELECT call(id))",
    "SELECT DISTINCT (SELECT call(id)) FROM calls ORDER BY (SELECT call(id))",
    "SELECT DISTINCT ON ((SELECT call(id))) (SELECT call(id)) FROM calls",
    "SELECT (SELECT call(id)), count(*) FROM calls GROUP BY (SELECT call(id))",
    "SELECT rank % 7 FROM calls GROUP BY 1 HAVING call(rank % 7) AND count(*) > 14",
    "SELECT rank % 7 FROM calls GROUP BY 1 HAVING count(*) > 14 AND call(rank % 7)",
    "SELECT * FROM (SELECT count(*) FROM calls GROUP BY rank % 7 HAVING call(rank % 7)) x WHERE count > 14",
    "SELECT count(call(id)) OVER (ORDER BY id ROWS 3 PRECEDING) FROM calls WHERE id < 9",
    "SELECT ((SELECT call(id)), id) < (false, 3), (id, (SELECT call(id + 1000))) >= (2, true) FROM calls ORDER BY id",
    "SELECT id FROM calls WHERE call(id) AND rank < 3",
    "SELECT id FROM calls WHERE rank < 3 AND call(id)",
    "SELECT CASE call(id) WHEN true THEN 1 WHEN NULL THEN 2 WHEN false THEN 3 END FROM calls WHERE id < 3 ORDER BY id",
    "SELECT CASE call(1)::int WHEN NULL THEN 1 WHEN 1.5 THEN 2 WHEN CASE call(2) WHEN true THEN 1 WHEN false THEN 2 END"
    " THEN 3 WHEN 0 THEN 4 END",
    "SELECT CASE false AND call(1) WHEN true THEN 1 WHEN call(2) THEN 2 END",
    "SELECT call(1) IN (true, false), false IN (call(2), call(3)), NULL IN (call(4), call(5))",
    "SELECT false NOT IN (call(id), call(id + 1000)) FROM calls WHERE id = 1",
    "SELECT call(1) BETWEEN false AND true, coalesce(call(2), call(3)), call(4) AND call(5), call(6) = NULL",
    "SELECT id FROM calls ORDER BY id LIMIT call(1)::int + 1 OFFSET call(2)::int",
    "UPDATE calls SET label = call(id) WHERE id < 3 RETURNING call(id + 1000)",
    "UPDATE calls SET id = id + 1000 WHERE id < 3 AND NOT call(id)",
    "DELETE FROM calls WHERE id < 3 AND NOT call(id)",
    "INSERT INTO calls VALUES (1, 1, call(1)), (0, 0, call(2)) ON CONFLICT (id) DO UPDATE SET label = call(3)",
    "COPY (SELECT call(id) FROM calls ORDER BY rank LIMIT 1) TO STDOUT",
    "CREATE TABLE defaults (a int DEFAULT CASE call(1) WHEN true THEN 1 WHEN false THEN 2 END);"
    " INSERT INTO defaults DEFAULT VALUES RETURNING a",
]


class RecordingClient(SqlClient):
    def __init__(self, dsn):
        super().__init__(dsn)
        self.warnings = []
        self.connection.add_notice_handler(lambda notice: self.warnings.append(notice.message_primary))
        rows = ", ".join(f"({key}, {key * 37 % ROW_COUNT}, 'row {key}')" for key in range(1, ROW_COUNT + 1))
        self.execute_checked("DROP TABLE IF EXISTS calls")
        self.execute_checked("CREATE TABLE calls (id int PRIMARY KEY, rank int, label text)")
        self.execute_checked(f"INSERT INTO calls VALUES {rows}")

    def record_calls(self, query, is_prepared):
        self.warnings.clear()
        self.execute_checked("BEGIN")
        for text in query.replace("call(", f"pg_cancel_backend({UNUSED_PID} + ").split(";"):
            is_copy = text.startswith("COPY")
            response = self.execute_prepared(text, []) if is_prepared and not is_copy else self.execute_query(text)
            assert response.sql_state is None, response.message
        self.execute_checked("ROLLBACK")
        return response.rows, sorted(int(re.search(r"\d+", warning)[0]) - UNUSED_PID for warning in self.warnings)


@pytest.fixture(scope="module")
def clients(cluster, postgres):
    with RecordingClient(cluster.dsn) as hexad, RecordingClient(create_reference_database(postgres.dsn)) as reference:
        yield hexad, reference


@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_calls_match_postgres(clients, query):
    for is_prepared in [False, True, True]:
        actual, expected = (client.record_calls(query, is_prepared) for client in clients)
        assert actual == expected, f"{is_prepared=}: {query}"


def test_locked_sort_returns_the_version_that_it_has_locked(cluster, clients):
    hexad, _ = clients
    with SqlClient(cluster.dsn) as blocker:
        blocker.execute_checked("BEGIN; UPDATE calls SET label = 'changed' WHERE id = 1")
        hexad.send_query("SELECT label || pg_sleep(0) FROM calls WHERE id < 3 ORDER BY 1 FOR UPDATE")
        while not blocker.execute_checked("SELECT 1 FROM pg_stat_activity WHERE blocking_pid = pg_backend_pid()"):
            assert not hexad.wait_for_response(0.01)
        blocker.execute_checked("COMMIT")
        assert hexad.receive_response().rows == [("changed",), ("row 2",)]
        blocker.execute_checked("UPDATE calls SET label = 'row 1' WHERE id = 1")
