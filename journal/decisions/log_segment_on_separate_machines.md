# The log segment on separate machines

**Question.** On one machine 600 data nodes, the writer and the load share 32 cores, and the network is free. That cannot show whether the writer's cores, its link
or the log nodes limit the main job: 750,000 row changes/s at 600 nodes, also with a site down. The smallest layout that can has an 8-core writer, two client
machines, five replicas, nine log machines, three for etcd, and 60 of two cores with ten nodes each.
