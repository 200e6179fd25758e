"""While a new etcd awaits its rebuild, the running writer accepts a removed user and a revoked certificate."""
# xfail: known issue
import shutil

from backup_support import create_cluster, create_store_directory
from cases.support.script import check_setup, print_log, run_case, wait_until
from integration.harness.cluster_directory import ClusterDirectory


def copy_admin_directory(cluster, directory):
    """Returns the directory of another administration host, with the current certificate."""
    shutil.copytree(cluster.directory / "admin", directory / "admin")
    (directory / "cluster.toml").write_text((cluster.directory / "cluster.toml").read_text().replace("[local]", ""))
    return ClusterDirectory(directory, cluster.binary)


def find_fault(is_control):
    with create_store_directory() as directory, create_cluster() as cluster:
        cluster.open_connection().execute("CREATE TABLE items (id int PRIMARY KEY)")
        revoked_host = copy_admin_directory(cluster, directory)

        def accepts_revoked_certificate():
            return "Writer      server-" in revoked_host.get_status_text()

        def accepts_removed_user():
            return cluster.try_statement("INSERT INTO items VALUES (1)") == "INSERT 0 1"

        check_setup(accepts_revoked_certificate(), f"expected a writer, got {revoked_host.get_status_text()}")
        cluster.run_command("user", "create", "payments")
        cluster.run_command("user", "remove", "hexad")
        cluster.run_command("certificates", "revoke", "admin")
        check_setup(wait_until(lambda: not accepts_revoked_certificate(), 15), "expected the revocation to apply")
        check_setup(not accepts_removed_user(), "expected the removal of user hexad to apply")

        cluster.run_local("wipe", "etcd", "storage-c1")
        if not is_control:
            result = cluster.run_command("metadata", "rebuild", "--timeout", 15, check=False)
            check_setup("do not answer: storage-c1" in result.stderr, f"expected a refusal, got {result.stderr}")
        cluster.run_local("kill", "controller-a")
        cluster.run_local("start", "controller-a", check=False)
        faults = []
        if wait_until(accepts_removed_user, 10):
            faults.append("the removed user hexad logged in, and committed an INSERT")
        if wait_until(accepts_revoked_certificate, 5):
            faults.append("the servers answered the revoked admin certificate")
        print_log(revoked_host.get_status_text()[:300])
    return "; ".join(faults)


run_case(find_fault)
