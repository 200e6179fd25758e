"""Evaluates packaging/alerts.yml on synthetic series."""
import json
import subprocess

import pytest

from harness import REPOSITORY


def check_alerts(tmp_path, series, alert_name, expected_alerts):
    test = {"interval": "15s",
            "input_series": [{"series": name, "values": values.strip()} for name, values in series.items()],
            "alert_rule_test": [{"eval_time": "10m", "alertname": alert_name, "exp_alerts": expected_alerts}]}
    path = tmp_path / "rules_test.yml"
    path.write_text(json.dumps({"rule_files": [str(REPOSITORY / "packaging/alerts.yml")], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


@pytest.mark.parametrize("up_values, is_firing", [("1 0 0 " * 14, True), ("1x10 0x3 1x10 0x3 1x12", False)],
                         ids=["crash_loop", "two_restarts"])
def test_crash_loop_fires_an_alert(tmp_path, up_values, is_firing):
    alert = {"exp_labels": {"severity": "warning", "job": "hexad", "instance": "node"},
             "exp_annotations": {"summary": "node has repeatedly stopped replying."}}
    check_alerts(tmp_path, {'up{job="hexad", instance="node"}': up_values}, "HexadProcessFlapping",
                 [alert] if is_firing else [])


@pytest.mark.parametrize("live_count, is_in_use, is_reduced, is_critical",
                         [(9, 1, False, False), (8, 1, True, False), (6, 1, True, True), (6, 0, True, False)])
def test_missing_log_voters_fire_alerts(tmp_path, live_count, is_in_use, is_reduced, is_critical):
    series = {'hexad_controller_live_log_voters{instance="a"}': f"{live_count}x41",
              'hexad_controller_live_log_voters{instance="cut_off"}': "3x41",
              'hexad_controller_log_segment_in_use{instance="a"}': f"{is_in_use}x41"}
    for name, is_firing, severity, summary in (
            ("HexadLogRedundancyReduced", is_reduced, "warning",
             f"had only {live_count} of 9 live voters for 10 minutes"),
            ("HexadLogRedundancyCritical", is_critical, "critical",
             f"only {live_count} live voters. Writes need 4, with at most 2 from a site")):
        alert = {"exp_labels": {"severity": severity},
                 "exp_annotations": {"summary": f"The log segment has {summary}."}}
        check_alerts(tmp_path, series, name, [alert] if is_firing else [])


@pytest.mark.parametrize("controllers, is_firing", [
    ([(90, 1), (2, 0)], True), ([(90, 0), (2, 0)], True), ([(90, 1), (2, 1)], False), ([(90, 0), (2, 1)], False)],
    ids=["one_restarted", "no_point", "one_cut_off", "one_without_store"])
def test_backup_alert_uses_the_controllers_that_know_a_point(tmp_path, controllers, is_firing):
    series = {}
    for index, (age_s, is_restorable) in enumerate(controllers):
        series[f'hexad_backup_age_seconds{{instance="{index}"}}'] = f"{age_s}x41"
        series[f'hexad_backup_restorable{{instance="{index}"}}'] = f"{is_restorable}x41"
    alert = {"exp_labels": {"severity": "critical"},
             "exp_annotations": {"summary": "The latest restorable point is 1m 30s old."}}
    check_alerts(tmp_path, series, "HexadBackupBehind", [alert] if is_firing else [])
