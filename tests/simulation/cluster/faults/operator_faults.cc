// Administration commands, issued at bad times.
#include "simulation/cluster/faults/faults.h"

namespace hexad::simulation {

void SwitchWriter(FaultContext& context) {
  Machine& successor = *context.random.DrawElement(context.cluster.GetServers());
  LogFault("fault.switchover", {&successor});
  context.cluster_operator.RequestSwitchover(successor);
}

void DrainNode(FaultContext& context) {
  Machine& node = context.DrawNode();
  LogFault("fault.drain", {&node});
  // NotFound until the node has registered.
  context.cluster.GetStore().SetNodeDraining(node.name, true, kNoDeadline).IgnoreError();
  context.HoldFault();
  context.cluster.GetStore().SetNodeDraining(node.name, false, kNoDeadline).IgnoreError();
}

// Ends the use of the log segment, and starts it again.
void ChangeCommitPath(FaultContext& context) {
  const Machines nodes = context.cluster.GetLogNodes();
  if (nodes.empty()) return;
  for (const bool is_draining : {true, false}) {
    LogFault(is_draining ? "fault.drain_log_nodes" : "fault.restore_log_nodes", {});
    for (const Machine* node : nodes) {
      context.cluster.GetStore().SetNodeDraining(node->name, is_draining, kNoDeadline).IgnoreError();
    }
    context.HoldFault(300ms);
    SwitchWriter(context);
    context.HoldFault();
  }
}

void ReplaceCopy(FaultContext& context) {
  const metadata::VolumeView view = context.cluster.ReadVolume();
  if (!view.memberships.empty()) {
    const pb::Membership& membership = context.random.DrawElement(view.memberships);
    const std::string& node = context.random.DrawElement(membership.voters()).node();
    LogFault("fault.replace_copy", {&context.cluster.GetMachine(node)});
    // Refused if the site has no spare node, or no controller is active.
    context.cluster_operator.ReplaceCopy(membership.segment(), node).IgnoreError();
  }
}

// Other faults may keep the check from finishing, but must not make it find damage.
void VerifyVolume(FaultContext& context) {
  LogFault("fault.verify", {});
  context.cluster_operator.VerifyVolume(300ms).IgnoreError();
}

}  // namespace hexad::simulation
