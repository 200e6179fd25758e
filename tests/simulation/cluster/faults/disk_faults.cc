// Faults of disks and directories that destroy no synced data.
#include <string>

#include "simulation/cluster/faults/faults.h"
#include "storage/copy/manifest.h"

namespace hexad::simulation {

void StallDisk(FaultContext& context) {
  Machine& node = context.DrawNode();
  LogFault("fault.disk_stall", {&node});
  node.GetDisk().Stall(context.random.DrawDuration({}, context.max_fault_duration));
}

// Another program takes the free space at once, including what the node counts on for its WAL. It must not exit.
void FillDisk(FaultContext& context) {
  Machine& node = context.DrawNode();
  LogFault("fault.disk_full", {&node});
  SimulatedDisk& disk = node.GetDisk();
  disk.GetOptions().is_copy_on_write = context.random.DrawBoolean();
  ++context.GetState(node).full_disk_count;
  disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + context.random.DrawIndex(8) * kDiskBlockBytes;
  context.HoldFault();
  if (--context.GetState(node).full_disk_count == 0) {
    disk.GetOptions().capacity_bytes = DiskOptions().capacity_bytes;
  }
}

// Another program takes a part of the node's reserve, so that the node is low on space or exhausted.
void ShrinkFreeSpace(FaultContext& context) {
  Machine& node = context.DrawNode();
  DiskOptions& options = node.GetDisk().GetOptions();
  if (options.foreign_bytes != 0) {
    return;
  }
  LogFault("fault.disk_low", {&node});
  const uint64_t reserve_bytes = context.cluster.GetConfiguration().storage.disk_reserve_bytes;
  options.foreign_bytes = DiskOptions().capacity_bytes - reserve_bytes / 16 * context.random.DrawInteger(5, 15);
  context.HoldFault();
  context.HoldFault();
  options.foreign_bytes = 0;
}

void FailSync(FaultContext& context) {
  Machine& node = context.DrawNode();
  LogFault("fault.failed_sync", {&node});
  context.AllowExit({&node});
  node.GetDisk().SetNextSyncFails(true);
  context.HoldFault();
  node.GetDisk().SetNextSyncFails(false);
}

// One read fails on each of any number of nodes, often while they start. That must cost no copy, and no process.
void FailReadsOnce(FaultContext& context) {
  Machines nodes = context.random.DrawBoolean() ? context.cluster.GetNodes() : context.DrawNodes();
  // A reserved disk may have lasting errors, which these would replace.
  std::erase_if(nodes, [&](const Machine* node) { return context.budget.IsReserved(*node); });
  const Machines restarted = context.random.DrawBoolean() ? nodes : Machines();
  LogFault("fault.transient_read_error", nodes);
  for (Machine* node : nodes) {
    node->GetDisk().SetIoErrors(
        {.next_read_count = 1,
         .name_prefix = context.random.DrawChoice<std::string>({"", "delta-", "pages-", "wal-"})});
  }
  context.StopMachines(restarted);
  context.ReleaseMachines(restarted);
}

// Two nodes start on each other's directories, and then on their own again.
void SwapDirectories(FaultContext& context) {
  const Machines nodes{&context.DrawNode(), &context.DrawNode()};
  const auto is_formatted = [](Machine* node) {
    return node->GetDisk().TakeSnapshot().contains(std::string(storage::kManifestFileName));
  };
  if (nodes[0] == nodes[1] || !context.budget.BeginFault(nodes, Damage::kNone)) {
    return;
  }
  const auto swap_directories = [&] {
    const SimulatedDisk::Snapshot first = nodes[0]->GetDisk().TakeSnapshot();
    nodes[0]->GetDisk().RestoreSnapshot(nodes[1]->GetDisk().TakeSnapshot());
    nodes[1]->GetDisk().RestoreSnapshot(first);
  };
  context.StopMachines(nodes);
  // A directory that is not formatted, or whose manifest is corrupt, does not name its node.
  if (is_formatted(nodes[0]) && is_formatted(nodes[1]) && !context.budget.HasLatentDamage(nodes)) {
    LogFault("fault.swap_directories", nodes);
    swap_directories();
    context.AllowExit(nodes);
    context.ReleaseMachines(nodes);
    context.HoldFault();
    context.StopMachines(nodes);
    context.ForbidExit(nodes);
    swap_directories();
  }
  context.budget.EndFault(nodes);
  context.ReleaseMachines(nodes);
}

}  // namespace hexad::simulation
