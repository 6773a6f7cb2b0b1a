//! Pages of the catalog's checkpoints and objects, for whoever checks them against durable storage.
//!
//! They are read from the catalog and not the graph, so a check loads no stage, and sees what a new
//! leader would.

use crate::{
    ErrorKind, FileId, FileRef, Page, RecordedCheckpoint, Request, Response, Result, StageId,
    catalog::{Fates, TaskRecord, decode, keys, keys::StagePart},
    leader::{Core, clients::requests::page},
};

/// How many of the stages' records one page looks at. Each may hold several checkpoints.
const RECORDS_PER_PAGE: usize = 256;

impl Core {
    pub(crate) fn list_checkpoints(&mut self, after: Option<&str>) -> Result<Response> {
        let after = after.map(hex::decode).transpose();
        let after = after.map_err(|_| ErrorKind::Invalid.because("`after` is not from a page"))?;
        self.graph.save_fates(&mut self.catalog);
        let table = keys::stage(StageId(0)).table();
        let records = self.catalog.scan_raw(&table, after.as_deref(), RECORDS_PER_PAGE);
        let mut items = Vec::new();
        for (key, value) in &records {
            let StagePart::Fates { task, output } = StagePart::of(key) else { continue };
            let first = FileId { stage: keys::stage_of(key), task, output };
            let TaskRecord { outputs, .. } =
                self.catalog.get(&keys::task(first.maker())).expect("only saved files have fates");
            for (output, fate) in (output..).zip(decode::<Fates>(value)) {
                let id = FileId { output, ..first };
                items.extend(fate.checkpoint.map(|checkpoint| RecordedCheckpoint {
                    file: FileRef { id, content: outputs[output as usize] },
                    is_counted: self.catalog.has_object(checkpoint.object),
                    checkpoint,
                }));
            }
        }
        let next = records.get(RECORDS_PER_PAGE - 1).map(|(key, _)| hex::encode(key));
        Ok(Response::Checkpoints(Page { items, next }))
    }

    pub(crate) fn list_objects(&mut self, after: Option<&str>) -> Result<Response> {
        let after = after.map(str::parse).transpose();
        let after =
            after.map_err(|_| ErrorKind::Invalid.because("`after` is not an object's id"))?;
        let limit = Request::PAGE_ITEMS_MAX;
        let counts = self.catalog.objects(after, limit as usize);
        Ok(Response::Objects(page(counts, limit, |(object, _)| object.to_string())))
    }
}
