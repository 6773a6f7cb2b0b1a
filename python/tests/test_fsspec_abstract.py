"""fsspec's own tests of a filesystem, all of them, in both kinds of bucket."""

import posixpath

import pytest
from fsspec.tests import abstract

from regrow.fsspec import RegrowFileSystem

# These write to a path that exists, which a bucket refuses unless it allows overwrites.
OVERWRITING = {"test_pipe_exclusive", "test_put_directory_recursive"}


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, cluster):
        return RegrowFileSystem(cluster.config)

    @pytest.fixture(params=["immutable", "overwritable"])
    def fs_path(self, fs, bucket, request):
        if request.param == "overwritable":
            fs.mkdir(bucket, allow_overwrite=True)
        elif request.node.originalname in OVERWRITING:
            request.applymarker(pytest.mark.xfail(raises=FileExistsError, strict=True))
        return bucket

    @pytest.fixture
    def fs_join(self):
        return posixpath.join


class TestCopy(abstract.AbstractCopyTests, Fixtures):
    pass


class TestGet(abstract.AbstractGetTests, Fixtures):
    pass


class TestPut(abstract.AbstractPutTests, Fixtures):
    pass


class TestPipe(abstract.AbstractPipeTests, Fixtures):
    pass


class TestOpen(abstract.AbstractOpenTests, Fixtures):
    pass
