# The cost of a cold row change

Relays are spread over the hosts, because three read relays shared one machine of two cores.
