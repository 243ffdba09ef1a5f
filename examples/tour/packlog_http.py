"""A minimal client of packlog's HTTP API."""

import json
import ssl
import time
import urllib.error
import urllib.request
import uuid
from pathlib import Path

ATTEMPT_COUNT = 30
TIMEOUT_SECONDS = 15


class Node:
    """One node. credential_path is None for a cluster without TLS."""

    def __init__(self, url, credential_path=None):
        self.url, self.headers, self.tls_context = url, {}, None
        if credential_path:
            credential = json.loads(Path(credential_path).read_text())
            self.headers["Authorization"] = "Bearer " + credential["token"]
            self.tls_context = ssl.create_default_context(cadata=credential["authority"])

    def open_response(self, path, body=None, headers=None):
        """Send a GET, or a POST if there is a body. Raise HTTPError unless the status is 200."""
        request = urllib.request.Request(self.url + path, body, self.headers | (headers or {}))
        return urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS, context=self.tls_context)

    def fetch_json(self, path, body=None):
        """Return the response, a rejection included. Each retry has the same Idempotency-Key."""
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        for _ in range(ATTEMPT_COUNT):
            try:
                with self.open_response(path, body, headers) as response:
                    return json.load(response)
            except OSError as error:
                if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                    return json.load(error)
                last_error = error
            time.sleep(1)
        raise last_error

    def apply_operation(self, operation, expected_statuses=("ok", "repeated", "already_applied"), **fields):
        """Return the result of one event, whose status must be one of expected_statuses."""
        result = self.fetch_json("/v1/operations/" + operation, json.dumps(fields).encode())
        if result.get("status") not in expected_statuses:
            raise RuntimeError(f"{operation} returned {result}, expected a status in {expected_statuses}")
        return result
