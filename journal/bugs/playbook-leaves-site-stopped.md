# `upgrade.yaml` left a site stopped, and could not be repeated

- **Found by** two independent testers, of the operator's tools and of the libraries' use.
- **Symptom.** On nodes that were installed by hand, the playbook stopped a site and failed with "refusing to convert from directory to symlink". A repetition failed at the drain of the stopped site.
- **Cause.** The playbooks assumed their own installation and a healthy cluster, and checked neither before the stop.
- **Fix.** `inspect.yaml` checks every host first, and a directory moves into the releases. A failed stop or switch is reported only after the start. A repetition takes the stopped sites or nodes first, drains only a site that may serve the old release, and skips upgraded nodes, whose drain would wait for a site of their version.
- **Not checked in advance.** Only a starting node validates `curie.yaml`. A mistyped setting so stops one node, or one drained site, until the repetition.
- **Test.** `bin/test-ansible`, with an installation by hand, a broken archive, a stopped node and a stopped site.
