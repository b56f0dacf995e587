def read_cluster_file(path: str) -> tuple[list[str], str, str]:
    """Returns the managers' URLs, the API token and the TLS directory. Raises ValueError."""
