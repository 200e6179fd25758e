"""`hexad user remove`, and the minimum length of new passwords."""

import psycopg
import pytest

from harness import wait_until


def try_login(cluster, server, **options):
    try:
        return cluster.open_connection(server, **options)
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error)
        return None


def open_sessions(cluster, **options):
    """One on each server, and one through the proxy, which is in a transaction."""
    sessions = [wait_until(lambda: try_login(cluster, server, **options), f"{server} knows the user")
                for server in cluster.list_names("server")]
    sessions.append(psycopg.connect(cluster.format_dsn("--proxy"), **options))
    sessions[-1].execute("SELECT 1")
    return sessions


def assert_terminated(sessions):
    for session in sessions:
        with pytest.raises(psycopg.OperationalError):
            session.execute("SELECT 1")
        assert session.closed


def test_removal_ends_only_that_users_sessions(cluster):
    administrator = cluster.open_connection()
    administrator.execute("CREATE TABLE notes (id int PRIMARY KEY)")
    credentials = {"user": "clerk", "password": cluster.run_command("user", "create", "clerk").stdout.strip()}
    sessions = open_sessions(cluster, **credentials)
    sessions[-1].execute("INSERT INTO notes VALUES (1)")

    assert cluster.run_command("user", "remove", "clerk").stderr == ""
    assert_terminated(sessions)
    assert not any(try_login(cluster, server, **credentials) for server in cluster.list_names("server"))
    administrator.execute("INSERT INTO notes VALUES (1)")
    assert "clerk" not in cluster.run_command("user", "list").stdout
    for command in ("remove", "password"):
        result = cluster.run_command("user", command, "clerk", check=False)
        assert result.returncode == 1 and 'there is no user "clerk"' in result.stderr


@pytest.mark.parametrize("arguments", [("create", "brief"), ("password", "hexad")])
def test_short_password_is_refused(cluster, arguments):
    result = cluster.run_command("user", *arguments, "--password-stdin", input_text="elevenchärs\n", check=False)
    assert result.returncode == 1 and "at least 12 characters, and this one has 11" in result.stderr
    assert "brief" not in cluster.run_command("user", "list").stdout
    cluster.open_connection().close()


def test_last_user_stays_removed_after_a_restart_and_can_be_created_again(create_cluster):
    cluster = create_cluster()
    sessions = open_sessions(cluster)
    cluster.pause_processes("server-c1")
    assert "server-c1 has not confirmed" in cluster.run_command("user", "remove", "hexad").stderr
    cluster.resume_processes("server-c1")
    wait_until(lambda: not try_login(cluster, "server-c1"), "the resumed server refuses the user")
    assert_terminated(sessions)

    cluster.kill_processes("controller", "server")
    cluster.start_processes("all")
    cluster.wait_until_healthy()
    assert cluster.run_command("user", "list").stdout == ""
    assert not try_login(cluster, "server-a1")
    cluster.run_command("user", "create", "hexad")
    wait_until(lambda: try_login(cluster, "server-a1"), "`hexad dsn` has the new password")
