"""A controller that has not been restarted with the [backup] table exports an age of 0, which silences the alert."""
import json
import os
import re
import subprocess
import time
import urllib.request

from cases.operator.harness import check_result, run_case, wait_until
from cases.support.script import check_setup, print_log
from integration.harness.cluster_directory import REPOSITORY

ALERT_THRESHOLD_S = 60


def fetch_backup_metrics(cluster, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{cluster.get_host(name)}:7421/metrics", timeout=30).read().decode()
    return {metric: float(value) for metric, value in re.findall(r"^(hexad_backup_\w+) (\S+)$", text, re.M)}


def is_alert_firing(cluster, metrics_by_name):
    """Evaluates packaging/alerts.yml on the scraped values."""
    series = [{"series": f'{metric}{{job="hexad",instance="{name}"}}', "values": f"{value}x10"}
              for name, metrics in metrics_by_name.items() for metric, value in metrics.items()]
    expression_test = {"expr": 'count(ALERTS{alertname=~"HexadBackup.*",alertstate="firing"}) > bool 0',
                       "eval_time": "10m", "exp_samples": [{"labels": "{}", "value": 1}]}
    test_file = os.path.join(cluster.root_directory, "alert_test.yml")
    with open(test_file, "w") as file:
        json.dump({"rule_files": [str(REPOSITORY / "packaging/alerts.yml")],
                   "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [expression_test]}]}, file)
    result = subprocess.run(["promtool", "test", "rules", test_file], capture_output=True, text=True)
    check_setup(result.returncode == 0 or "got: nil" in result.stdout + result.stderr, result.stdout + result.stderr)
    return result.returncode == 0


def find_fault(cluster, is_control):
    cluster.create_cluster()
    store_directory = os.path.join(cluster.root_directory, "backup")
    cluster.settings += f'[backup]\nurl = "file://{store_directory}"\n'
    check_result(cluster.write_cluster_file())
    controller_names = cluster.list_names("controller")
    for name in controller_names[0 if is_control else 1:] + cluster.list_names("storage"):
        cluster.stop_processes(name)
        cluster.deploy_processes(name)
        cluster.check_command("status", "--wait", 60)
    check_setup(wait_until(lambda: json.loads(cluster.check_command("backup", "status", "--json"))["latest_time"], 60),
                "expected a restorable point")
    print_log(re.findall("Backup.*", cluster.get_status_text()))
    expected_text = f"restarted with the [backup] table: {controller_names[0]}\n"
    if not is_control and not wait_until(lambda: expected_text in cluster.get_status_text(), 60):
        return f"expected {expected_text!r} in the status, got {cluster.get_status_text()}"
    if re.search("Backup +none", cluster.get_status_text()):
        return f"expected the running backup in the status, got {cluster.get_status_text()}"

    os.rename(store_directory, store_directory + ".unmounted")
    time.sleep(ALERT_THRESHOLD_S + 5)
    metrics_by_name = {name: fetch_backup_metrics(cluster, name) for name in controller_names}
    ages = {name: metrics.get("hexad_backup_age_seconds") for name, metrics in metrics_by_name.items()}
    print_log(ages)
    if not is_alert_firing(cluster, metrics_by_name):
        return f"expected a backup alert after {ALERT_THRESHOLD_S + 5} s without the store, got none with ages={ages}"


run_case(find_fault)
