"""Evaluates packaging/alerts.yml on synthetic series."""
import json
import subprocess

import pytest

from harness import REPOSITORY


@pytest.mark.parametrize("up_values, is_firing", [("1 0 0 " * 14, True), ("1x10 0x3 1x10 0x3 1x12", False)],
                         ids=["crash_loop", "two_restarts"])
def test_crash_loop_fires_an_alert(tmp_path, up_values, is_firing):
    alert = {"exp_labels": {"severity": "warning", "job": "hexad", "instance": "node"},
             "exp_annotations": {"summary": "node has repeatedly stopped replying."}}
    test = {"interval": "15s",
            "input_series": [{"series": 'up{job="hexad", instance="node"}', "values": up_values.strip()}],
            "alert_rule_test": [{"eval_time": "10m", "alertname": "HexadProcessFlapping",
                                 "exp_alerts": [alert] if is_firing else []}]}
    path = tmp_path / "rules_test.yml"
    path.write_text(json.dumps({"rule_files": [str(REPOSITORY / "packaging/alerts.yml")], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
