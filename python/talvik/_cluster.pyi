def read_cluster_file(path: str) -> tuple[list[str], str, str, str]:
    """Returns the managers' URLs, API token, TLS directory and cluster tag. Raises ValueError."""
