import http.client
import json
import ssl

from .cluster import Cluster
from .waiting import DEFAULT_TIMEOUT_S


def send_to_etcd(cluster: Cluster, holder: str, port_name: str, method: str, path: str,
                 body: object = None) -> tuple[int, str]:
    """Sends a request to a port of etcd-a1, with the certificate of `holder`. Returns the status and the body."""
    context = ssl.create_default_context(cafile=cluster.directory / "admin/ca.crt")
    context.load_cert_chain(cluster.directory / holder / "credentials.pem")
    member = cluster.get_process_config("etcd-a1")
    connection = http.client.HTTPSConnection(member["host"], member[port_name], context=context,
                                             timeout=DEFAULT_TIMEOUT_S)
    connection.request(method, path, None if body is None else json.dumps(body))
    response = connection.getresponse()
    return response.status, response.read().decode()
