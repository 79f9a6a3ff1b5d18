"""Models, fixtures and writers that the integration tests share."""
