# Kubernetes

## The problem

`--spark k8s://` was only passed on to Spark. On a real API server that showed three faults: six lost executors ended the server, a frozen leader kept its pods, and each replaced pod moved other workers' shards. There was also no image.

## Choices

| question | choice | what lost |
| --- | --- | --- |
| Spark calls `System.exit` after a few lost executors | No limit, whatever the cluster's settings say | To let failures expire, as on YARN: draining a few nodes would still end the server |
| A rival's pods | Delete them once, by Spark's labels, before the application starts | To sweep for as long as we lead: a live driver makes its pods again, so two leaders would fight |
| A deleted server's pods | They belong to its pod, so Kubernetes collects them | |
| A replacement has a new address, and so a new hash | It inherits the lost worker's hash, its *seat*. That is 60 lines, and serves YARN too | Numbered seats: where caches outlast an application, the next leader could not find them again by host |
| Servers | A Deployment, and the new `--advertise` | Listening on the pod's address alone breaks `kubectl port-forward`. A StatefulSet's names would make elections wait for DNS |
| Spark's ConfigMap for executors | Off | Its name is fixed for a process, so one that is left behind would stop that server's next term. Without it the role needs only pods |
| The image | The distribution's folders on a Java base, with 19 MB of Kubernetes' client in `lib/kubernetes` | Spark's own image with our shaded jar: no registry was at hand to test it. An `opt-` folder: every server would load it, and send it to executors |

The shuffle plug-in and the standby stay off in the chart, since they have met only a standalone master. So a new leader waits for new pods, with cold caches.

## The test

`KubernetesIT` builds the image on an empty base, and installs the chart on a real control plane. Its node has room for just three executors, so the second leader gets none unless it deletes the first one's.
It kills nine executors, and checks after each that no other shard has moved.
The real kubelet needs a container runtime and changes kernel settings, so 250 lines stand in for it.

The test's first run failed on a check that no request is forbidden. That check came after `helm uninstall`, which takes the role away before the servers stop. It now comes before.
